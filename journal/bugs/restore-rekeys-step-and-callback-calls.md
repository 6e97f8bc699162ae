# After a restore, the actions of steps and callbacks went under new keys

**Found by** an independent tester, on real nodes. A capture that was made from an authorization's callback, or from the handler of a saga's step, was charged twice.

**Cause.** Only the turn of a client's keyed call derived its actions' keys. Every other turn drew them by chance.

**Fix.** A step's turn and its undo's derive them from the step's key and handler. A callback's turn derives them from the call that it settles, whose nonce its event now carries (format 3).
Such calls also start in doubt for a retention after a release.

**Cost.** Eight bytes in a callback that has to be stored, and a hash for each such call.

**Later.** A step's key holds its place among all the saga's branches, so a repeat that skipped an earlier branch, or had its set of objects in another order, gave the handler's actions new keys.
From format 3 a step and its undo carry the step's number in the plan, and how many earlier pieces of that step went to the same object. That is usually one byte. Other callbacks were [mended too](restore-rekeys-other-callbacks.md).

**What is left.** A repeat on another version of the plan may number its steps otherwise. The step's name would not change, but an undo is sent without the plan. A handler's calls of one action are numbered as it makes them,
and so are those of a step that uses an earlier result, so a set in another order swaps their keys (`RestoreTest.aHandlersCalls*` and `soDoThoseOfAStep*`, which are expected to fail).

**Test.** `RestoreTest.callsOfStepsUndosAndCallbacks*`, which failed before. So did `aStepsCallsKeepTheirKeys*`, before the later change.
