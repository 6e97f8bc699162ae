# An ended saga kept wrong terms once its input had gone

**Found by** us, as what [the check after a deploy](mended-migration-leaves-index-wrong.md) left. After a migration had been mended, a look-up missed a saga, and listed it under the faulty value.

**Cause.** The journal drops an input one retention after the start, and the saga stays for one after its end. In between, nothing was left to file it by.

**Fix.** From format 5, if an index reads a type's input, an ended saga's row keeps that input, with a hash of its class and its number of migrations (`KeptInput`).
A check copies it there from the journal for a saga that ended earlier. A purge removes it. This replaces [the marks](retired-saga-keeps-wrong-terms.md) for retired plans.

**Rejected.** Giving 409 while any input is gone would take an index of long sagas away for a retention after every deploy. Keeping only slow sagas' inputs leaves a short time in which the others are wrong.

**Cost.** The input and 10 bytes more are replicated and stored for each such saga. We did not time it.

**Still open.** A saga stays as it was filed if this build can't read its input, or has neither its plan nor its input's class. No code is left that could say what it reads as.
So does one that ended before format 5, if its journal has lost its start by the next check. That ends one retention after the upgrade.

**Test.** `IndexTest.anEndedSagaWhoseInputHasGoneIsFiledAgainOnceAMigrationIsMended`, `EndedSagaTermsTest` and `PurgeTest.norOneThatASagaHasKeptForAnIndex`.
The test of a new index that needs a lost input now begins with no index on the input, and its former steps are in `noInputIsLostWhileAnIndexReadsIt`.
