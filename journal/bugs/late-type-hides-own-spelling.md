# A second spelling still stalls a worker's step if `type` comes after it

**Found by** an independent tester (a model), on one real node with a mock worker. The fix of [second-spelling-stalls-worker-step](second-spelling-stalls-worker-step.md) misses this case, and 0.6.0 passes.

**Harm.** As there: the step is applied, and its saga can neither complete nor be undone until an operator resolves it.

**Promise.** `docs/workers.md`: "A result may have further fields."

**Trigger.** A result has a record of a sealed interface, whose `type` is not its first member, as a writer that sorts names may give. Before `type` comes an inner record with a field in both spellings.

**Seen.** The saga stalled with `Field "gift.voucher.voucher_code" is unknown; the fields are [voucherCode]`, or the like, in 2 runs of 2, the first with a draft of the check. It completed with `type` first (both runs), and on 0.6.0 (one run).
In the draft, a second spelling in the sealed record itself, before `type`, stalled if its value was an object and passed if it was a string.

**Cause** (read, not confirmed). Jackson buffers the members before `type`. `WorkerJson.mayPassOver` looks its object up by the parser's `pathAsPointer()`, which seems to give another path while that buffer is read.

**Siblings,** not tried. If the wrong path names another object that has the field, a real misspelling would be passed over.

**Test.** `checks/finds/late-type-hides-own-spelling`.

**Fix.** The look-up by path has gone: see [many-second-spellings-stall-step](many-second-spellings-stall-step.md).
