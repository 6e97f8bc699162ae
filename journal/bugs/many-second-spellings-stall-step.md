# A worker's result stalls its saga if many of its rows have two spellings

**Found by** an independent tester (a model), on one real node of 768 MiB with a mock worker. It came of trying the fix of [second-spelling-stalls-worker-step](second-spelling-stalls-worker-step.md), and 0.6.0 passes.

**Harm.** The step is applied, and its saga can then neither complete nor be undone. It is listed as code that "did not return, or took too much memory", though no application's code is at fault. A ledger replays that answer, so a retry should fail likewise. That was not run.

**Promise.** `docs/workers.md`: "A result may have further fields."

**Trigger.** A result lists a few hundred rows, and each has its fields in two spellings, as `{...row, voucherCode: row.voucher_code}` gives. 300 rows with three such fields, about 35 KB, are enough.

**Seen.** With 300 rows the saga stayed `compensating` in 2 runs of 2, the first with a draft of the check. That draft also stalled with 1,000 rows, and completed with 100.
It completed when the further fields had unrelated names, and on 0.6.0 (one run each).

**Cause.** The stack that the node logged is in `WorkerJson.mayPassOver`, and the rest was read. That calls `Json.tree(whole)` for every clash, so the whole result is parsed 900 times, and the guard on a handler's time and allocation stops it.

**Siblings** (read). `WorkerJson.OtherFields` calls the same method.

**Test.** `checks/finds/many-second-spellings-stall-step`.

**Fix.** This was the rule's second break, so its design changed. `StrictRecordReader` notes the names that it passes over, and compares them at the object's end with the fields that it did not get. Nothing is parsed twice, and no path is needed.

**Still open.** A type that Jackson reads itself, such as a record with Jackson's annotations, passes over every further field, as in 0.6.0. So a misspelled optional field of such a type stays empty.
