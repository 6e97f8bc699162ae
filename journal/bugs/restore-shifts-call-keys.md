# Repeats in another order got other keys after a restore

**Found by** an independent tester, on real nodes. Four purchases, repeated seconds after the backup in another order, were each charged under two keys.

**Cause.** A key held the call's position among all of a saga's branches, or all of a turn's effects, and conditional work shifts that.

**Fix.** `Nonces.forCall` hashes the step's name, the service, the action and the count of that action so far. The form goes with the shard's secret (format 3), so
that a request gets the same form from any backup, and a saga and its calls keep the form that they began with. A secret of the old form is replaced at once only
if no backup was ever taken.

**Cost.** A second SHA-256 for each call, and eight bytes in its row. A cluster with backups has the old form for up to a retention after its upgrade. Calls of one action
in one step or turn are still told apart by position. Their bodies would not do, since those may hold a time or an earlier result.

**Test.** `RestoreTest.repeatsInAnotherOrder*` and `LedgerTest.acrossARestore*`, which failed before.
