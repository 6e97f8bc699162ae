# Two token commands at once undid each other

**Found by** an independent tester: after `revoke` had succeeded beside an `add`, one node of three still took the token.

**Cause.** Each command read a file, changed it and replaced it, with no lock.

**Fix.** Both hold `TokenLock`, and so does `add-node` from copying the files until the new node is in `cluster.json`. The folder's own lock was the obvious choice, but `upgrade` holds
that for as long as it waits for sagas, and a leaked token can't wait.

**Test.** `TokenCommandsTest.commandsThatOverlapLoseNoChange` runs eight processes at once. Without the lock it lost one addition and one revocation at its first try.
