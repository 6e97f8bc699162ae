# An ended saga kept the terms of a faulty migration

**Found by** us, as what [an earlier fix](retired-plan-empties-saga-index.md) left.

**Cause.** Only a saga's plan told which class its input has. Once the plan was retired, no migration of that class reached it.

**Fix.** From format 5, an ended saga's terms include a mark, with no entry, that hashes its input's class and number of migrations. If the newest plan takes that class, with no fewer migrations, the saga is filed again through it.

**Rejected.** Reading every retired input as the newest plan's: two versions may take unrelated classes with the same fields.

**Cost.** A hash and 24 bytes for each index on the input, when an indexed saga ends.

**Since replaced.** The marks missed a saga that was in no index, or whose input had gone. [Its row now keeps the input and its class](ended-saga-keeps-wrong-terms.md).

**Not fixed.** In 0.4.0, the id of an index on a migrated input counted the migrations, so the upgrade makes it a new index. Its old terms can't be carried over, since each is a hash of the id and the values. It gives 409 while any ended saga has lost its input.

**Test.** `EndedSagaTermsTest`.
