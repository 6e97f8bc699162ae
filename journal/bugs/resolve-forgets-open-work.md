# One late handler made `resolve --not-applied` forget blocking code that still ran

**Found by** an independent tester, on one node. Blocking code outlasted its time-out, and `--not-applied` rightly got 409. After an unrelated handler had passed `handlerTimeout`, it was
accepted. The saga was undone, and the card was then charged.

**Cause.** The list of ended attempts with open work belonged to one `Leader`, and a late handler replaces that. So do a split and a lost and regained lead.

**Fix.** The node keeps the list, in `LingeringWork`, by idempotency key. An attempt enters it as it ends or is orphaned. An entry holds only counters, since blocking code may never return.

**Cost.** One entry for each attempt that leaves work open. Blocking code on another node is still unseen.

**Test.** `RepeatedCallsTest.aLateHandlerDoesNotHideBlockingCode*`, for the call's own object and for another. Its first version failed with the fix too, because the
outer `runFor` set the simulated clock back behind the nested one.
