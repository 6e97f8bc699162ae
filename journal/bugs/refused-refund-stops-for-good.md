# A refused undo was no longer retried, though it was never in doubt

**Found by** an independent tester (a model), from an earlier tester's reading, on real nodes with no fault.

**Harm.** The sale stays `compensating`, and the card charged, after the bank would take the refund. It is listed, but `skald retry` sends nothing, so an operator must resolve it.
`docs/sagas.md` says that a failing undo is retried with no limit, and `docs/actions.md` that the key lifetime stops only a call in doubt.

**Trigger.** Every attempt at an undo gets a `Refusal`, for longer than nine tenths of the service's key lifetime.

**Seen.** `checks/finds/refused-refund-stops-for-good` failed in 2 runs of 2, and passed once with a short refusal. A final step on three nodes stopped in the same way (one run).

**Cause** (read). `KeyAges.hasOldRefusal` stops such a call on purpose, in case an operator is doing it by hand and counts on the key to keep it refused. No page of the manual says so.

**Siblings** (read). A final step whose plan has no fallback takes the same path.

**Fix.** A plain `Refusal` is not kept under the key, so nobody could count on it: any retry might be applied. Such a call is now retried with no limit. Format 7 stores which kind it was, and a call that format 6 refused stops as before.

**What was rejected.** Never stopping. A `Refusal.keyChecked` is replayed until the key is forgotten, and an operator who returns the money another way relies on that. The manual now says so.

**Test.** `KeyLifetimeTest.aRefusedUndoOutlastsItsKeyUnlessTheKeyKeepsItRefused`.
