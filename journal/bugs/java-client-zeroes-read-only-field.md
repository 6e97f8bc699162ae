# The Java client read a read-only field as zero

**Found by** an independent tester. A balance of 500 with `access = READ_ONLY` came back as 0.

**Cause.** The client read an answer as Jackson reads a request.

**Fix.** In answers, such a field is read like any other. A record with a `WRITE_ONLY` field is described as any JSON, since the description had required that field in answers. A field that the application hides from answers is still null or zero in Java: throwing would make such a state unreadable.

**Cost.** None.

**Test.** `WholeValuesTest.aFieldThatIsOnlyInAnswersIsRead`.
