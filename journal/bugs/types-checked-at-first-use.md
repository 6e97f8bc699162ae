# Two kinds of stored type are checked only at first use

**Found by** us. One is the result of an exposed command that a saga also sends, and the other the value of a collection whose `Keyed` is made in a handler. Work that meets one which can't be stored waits, and is listed. Nothing is lost.

**Cause.** Only the application's functions say that they are stored, and those may choose by their input.

**Not fixed.** Start-up can't run them for every input. It could refuse every exposed command whose result can't be stored, and every collection that is not a constant. That would stop programs which follow the manual and work, to turn a visible wait into an earlier error.

**Test.** `UndeclaredTypesTest` is expected to fail for both.
