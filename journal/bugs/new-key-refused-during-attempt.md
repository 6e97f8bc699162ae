# A refused call got no new key while it was being repeated

**Found by** an independent tester, on a real node, before any release had it. The operator was told that the service "may yet apply" requests that it had all refused.

**Cause.** [A fix](new-key-after-500-charges-twice.md) barred a new key for a call in doubt. An attempt's mark puts any call in doubt, and the choice was judged before `resolve` waited for that attempt.

**Fix.** The first judgement, and the console's list of choices, leave out the mark of the attempt under way. The choice was already judged again at that attempt's end, so one that fails in doubt still bars it.

**Cost.** An operator's command looks through the shard's calls in flight.

**Test.** `CallOutcomesTest.aNewKeyThatIsAskedForDuringAnAttempt*`.
