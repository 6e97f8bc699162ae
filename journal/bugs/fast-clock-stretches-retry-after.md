# A fast clock turned a `Retry-After` of one second into a day, and the call was never made

**Found by** a sweep of seeds. On e7606a63, seed 41001202 failed `EVERYTHING_ENDS`: a refund that had got one 429 was never tried again, and its saga stayed `compensating`.

**Cause.** The shard had just been split off, one of its nodes was paused, and another's clock was a day fast. A new shard has no time on which its replicas once agreed, so nothing showed
which clock was wrong. [An earlier fix](slow-clock-retries-before-retry-after.md) counts a wait that the service asks for from the later clock, so the row was due in a day and a second.
The clock was put right about a second later, but the row kept its date. Nothing listed the call meanwhile, since it had failed only once, and so `skald retry` could not reach it. When it fell due,
its key was too old to repeat, and it waited for an operator. That fix had recorded the longer wait as its cost, without seeing where it ends. The audit was right.

**Fix.** While the time is in doubt, the row is due by the earlier clock, and the leader times the wait on its monotonic clock (`AskedWaits`). If the earlier clock was the slow one and leaps,
the call is queued again for what is left. When the time is certain nothing changes, and nothing new is stored.

**Cost.** The timing is lost with its leader, and is kept for 4,096 calls. So a retry can come before its `Retry-After` if a clock is slow, the third replica is down, nothing shows which clock is wrong,
and the leader changes within the wait. It has the same key, so the service can only refuse it again. [That is mended](new-leader-cuts-retry-after-short.md).

**Not built.** Storing the later date and timing the earlier one. That errs the other way when the leader changes, and in this seed the shard was moved and split within three seconds.

**Siblings.** Skald's own back-off, and the retries of handlers, start at most a second after the time that has passed. Deadlines and delays do count from the later clock, since they must never be early.

**Tests.** `UnknownChargeTest.aFastClockThatLooksRightDoesNotLengthenTheWaitThatAServiceAskedFor` fails without the fix, and `aSlowClockThatLooksRightDoesNotShortenTheWaitThatAServiceAskedFor`
fails without the timing. With the fix applied to e7606a63, the seed repeats the refund after 2.1 s, and passes.

**On the way.** The second test first passed without the timing. It asked for one second, and after the leap the retry took 1.4 s anyway. It now asks for eight.
