# A second constructor took a record's types out of answers

**Found by** an independent tester. A regenerated Python client read a double as a `Decimal`. No release had this bug.

**Cause.** A creator on a second constructor made the record any JSON in answers too, though it can't change how the record is written.

**Fix.** It counts only in requests. That has no cost.

**Test.** `OpenApiTest.aSecondCreatorChangesOnlyHowARecordIsSent`.
