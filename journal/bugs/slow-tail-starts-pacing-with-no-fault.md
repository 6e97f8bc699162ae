# A healthy service's slow tail got a third of purchases refused

**Found** by an independent tester, as a regression from [pacing by missing calls](missing-calls.md), before any release. Every call got 200, one in seven after 3 s, and demand had lulls and bursts.
Of 3,240 purchases, 1,052 got 429. 0.2.0 refused none.

**Cause.** A service counted as slow when its calls in flight were older than its average call. The slow calls are the ones in flight, so a steady tail always looked like a brown-out,
and the next lull passed for missing calls. Such seconds were also left out of a recovery's 60 s.

**Fix.** A service's slowness begins no recovery. Of what a service does, only failed or timed-out attempts do, while they keep its window narrow and the last is under 10 s old. Every second counts towards the 60.

Two siblings were found by reading, and have no test of their own:

- A late undo could begin a recovery, though it may only have waited for a slow answer. It no longer does.
- Slowness stops the normal rate being measured for 10 s, so a tail that came and went could freeze it. That now happens again only after 30 s with no slowness.

A step's call that comes late from inside the cluster, with calls missing, still begins a recovery. That is how a shard learns of another's stall, and time spent waiting for a service is not counted in it.

**Cost.** After a spell of mere slowness, with no time-out and no change of leader, clients that waited outside the cluster are not paced. A service that fails for over a minute gets a new recovery,
which knows only of the calls missing since the last one ended.

**Tests.** `SoundLoadTest.aSlowTailIsNoFaultThoughLullsAndBurstsFollow` and `PacerTest.aServiceThatStaysSlowDoesNotKeepNewCallsPaced`.

## On the way

Deleting the trigger alone broke two tests in which a host dies after 10 s of slowness: the service saw 2,633 calls in a second against a limit of 499, and 1,373 against 900.
The guess had also been counting the calls that the slowness kept away. Now a shard only notes how long a window has been full. If a change of leader or a failed attempt follows, the calls of that time count as missing.
Telling just the next leader mended one test. The other has shards whose leaders survive, and whose first fact is a time-out.
