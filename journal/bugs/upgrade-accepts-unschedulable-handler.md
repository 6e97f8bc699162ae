# An upgrade made a scheduled event a step

**Found** by an independent tester, on a real node. The upgrade went ahead, and the schedule failed with a `ClassCastException`.

**Cause.** A manifest had a handler's name, but not its kind.

**Fix.** It now lists each handler's and action's duties: to be an event, a callback or a step, to undo, and to need no result. A part that drops one counts as leaving, as a command whose result changes already did.
New names of parts would have been more exact, but 0.4.0 would have refused every build for lacking them. The check also counts the callbacks of starts, signals and cancels on their way.

**Cost.** It waits for all work of that part, even work that needs another duty. Builds that ran on 0.4.0 recorded no duties, so the deploy that leaves that release is not checked for them.

**Test.** `UpgradeCheckTest.aHandlerChangesItsKindOnlyOnceNoWorkNeedsIt`.
