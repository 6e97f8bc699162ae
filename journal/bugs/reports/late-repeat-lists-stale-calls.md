# An entry for a late cancel or signal says the wrong calls stand

**Found by** an independent tester. The entries are new since 0.4.0, which lists nothing and passes.

**Harm.** A restored cluster takes just the lost one's course, and the ledger is right. But `reconcile-repeat` says that an undone sale's refunded charge stands,
and that a completed sale's payout does not. An operator who follows the manual charges the refunded customer again, and takes back the payout.
The saga's `reconcile` entry says the opposite, and is hidden until `end-recovery`.

**Promise.** "If `stands` is true, exactly one must be in effect, and otherwise none. ... Put right what differs" (backup.md).

**Trigger.** During a recovery, a signal reaches a saga that is being undone, or a cancel one that is finishing. The checklist's order makes that likely, since clients repeat while calls are held.

**Cause.** `SagasInDoubt.cameTooLate` stores the calls as they are at that moment, and `ended` does not bring that entry up to date.
