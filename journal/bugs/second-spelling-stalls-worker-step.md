# A worker's result stalls its saga if it has a field in two spellings

**Found by** an independent tester, on a real node with a mock worker. It is a regression: 0.6.0 completes the saga.

**Harm.** Every call of that step is applied, and then stalls. Its saga can neither complete nor be undone. A ledger replays the first answer, so mending the worker frees none of them, and an operator must resolve each.

**Promise.** `docs/workers.md`: "A result may have further fields."

**Trigger.** A result has every field of its record, and one of them again in another spelling. `{...row, voucherCode: row.voucher_code}` gives that, as does a worker that sends both names while a field is renamed.

**Seen.** The saga stayed `compensating`, listed with `Field "voucher_code" is unknown; the fields are [voucherCode]`, in 2 runs of 2. It completed when the further field had an unrelated name, and on 0.6.0 (one run each).

**Cause,** read. `WorkerJson.mayPassOver` refuses another spelling even when the record's own is present. [Its reason](worker-result-is-silently-misread.md) is that an optional field would stay empty, which can't happen then. The Python worker's `misspelled` looks only at fields that are absent.

**Siblings,** read. `WorkerJson.OtherFields` has the same rule, for types with no `StrictRecordReader`.

**Fix.** Another spelling is an error only if the object lacks the field's own. The first form asked that of the result's tree, and [broke again](many-second-spellings-stall-step.md).

**Tests.** Two more cases of `RemoteStepsTest.aResultIsReadAsStrictlyAsAClientsBodyButMayHaveLaterFields`, and the check.
