# An optional result was migrated twice

**Found by** an independent tester, on a real node. After a second migration, an ended saga's refund of 500 cents read as 50,000. No release had this bug.

**Cause.** A saga's result is stored with the version of its own class, which for an `Optional` is 0. Reading it took that for the version of the record inside.

**Fix.** A version of 0 is believed only if the result's type hash counts no migration either. Otherwise the hash gives the version. So what is stored already reads rightly too.

**Cost.** A customized result of version 0 gets 410 if no old type is declared as its class was.

**Test.** `KeptResultsTest.anOptionalResultGoesOnlyThroughTheMigrationsThatItHasMissed`.
