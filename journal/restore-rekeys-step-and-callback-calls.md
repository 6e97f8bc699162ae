# After a restore, the actions of steps and callbacks went under new keys

**Found by** an independent tester, on real nodes. A capture that was made from an authorization's callback, or from the handler of a saga's step, was charged twice.

**Cause.** Only the turn of a client's keyed call derived its actions' keys. Every other turn drew them by chance.

**Fix.** A step's turn and its undo's derive them from the step's key and handler. A callback's turn derives them from the call that it settles, whose nonce its event now carries (format 3).
Such calls also start in doubt for a retention after a release.

**Cost.** Eight bytes in a callback that has to be stored, and a hash for each such call.

**What is left.** A step's key holds its place among the saga's branches, so a repeat that skips or adds an earlier branch gives its handler's actions new keys. Other callbacks were [mended later](restore-rekeys-other-callbacks.md).

**Test.** `RestoreTest.callsOfStepsUndosAndCallbacks*`, which failed before.
