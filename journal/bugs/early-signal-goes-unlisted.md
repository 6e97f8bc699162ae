# An early signal went unused, and nobody heard of it

**Found** in the manual, as a caveat. A handler paid a saga before its wait, and the saga was undone first.

**Cause.** Only a webhook's signal was answered for.

**Fix.** A saga that ends lists each signal whose wait never began, with its value, whoever sent it.

**Rejected.** Giving 429 before the wait. A handler can't be asked to repeat, and programs that start a saga and signal it at once would break.

**Not mended.** Sagas that have ended keep no values.

**Cost.** A signal for a wait that the plan skips now needs an operator's dismissal.

**Test.** `IncompleteListingsTest.anEarlySignalIsListed*`.
