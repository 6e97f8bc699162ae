# A number in a generic record that a migration returned came back as another class

**Found** by an independent tester, by reading.

**Cause.** Marks are pruned by reading the value back, and a generic record's class does not say enough for that. So it got none.

**Fix.** It keeps them all. A reader heeds a mark only where its own type leaves the class open.

**Test.** `ClassMarksTest.aGenericRecordThatAMigrationReturnsKeepsItsNumbersClasses`.
