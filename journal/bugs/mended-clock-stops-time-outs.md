# A clock that was fast for seconds stops a shard's time-outs

An independent tester found it, in a run of the history checker with five copies and one fast clock at a time.

**Harm.** For as long as the clock's error was, no saga on that shard meets its deadline or the end of its wait, though every
clock is right again. That includes sagas that begin later. They hold their stock, and nothing lists them. Its keys and ended
sagas don't expire either. Restarting every node does not help.

**Promise.** A deadline or a missed signal undoes a saga (`docs/sagas.md`). One wrong clock may make these late, but only
"until you set the clock" (`docs/promises.md`). Keys and ended sagas go at most a quarter of the retention after they expire
(`docs/storage.md`).

**Trigger.** A node starts with a fast clock, or its clock leaps just after its start. No replica stays down. It is a race
in the changes of leader that follow.

**Seen.** With five copies and a clock 40 days fast, 3 of 20 shards were struck, and 39 of 1,077 sagas with a retention of
25 s had not expired 120 s after the load. With three nodes, plain restarts showed it in one run of three (18 restarts in
all), and restarts beside a node that was short of CPU in two runs of two. In `mended-clock-stops-time-outs`, 3 of 200 new
sales outlasted their wait after the sixth restart, and so did 3 more after all nodes had restarted.

**Cause.** Confirmed by reading the stores: each such shard has a row in `Gaps` that runs from the true time to the fast
clock's, such as from 96 s to 3,456,096 s. `Gaps.latestStart` moves every date within it to its end, and `Gaps.keepsFrom`
holds expiry at its start. It is also the last that `Gaps.with` would forget.

The rest is read. A leader that is elected in doubt first reads an uncertain `now`, the fast clock's, and then the true
time, within one open batch. `GapKeeper.clocksRead` keeps the least and the greatest, so that batch's dates span the whole
error. If it is the leader's last, any verdict over 10 ms after `last` makes a gap of all of it, and the fast node's own
clock gives such a verdict. `BatchDates.begunUpTo` bounds only how far the gap's end is past `last`.

**Siblings.** `hiddenBySlowLink` gives such a batch a later `begunBy` with no verdict. A leader whose own clock leaps
while a batch is open makes the same span.

**Fix.** All that exists has begun by now. So each leader, at its first certain time, cuts every gap off there, and drops
those that lie wholly ahead. That needs no knowledge of how a gap came about, so it covers both siblings and the gaps that
are already stored, in format 6 too. It also covers a third: a verdict by a new leader's fast clock gave a narrow gap an end
that was far ahead, which held back the expiry of all keys.

| option | verdict |
| --- | --- |
| Leave uncertain dates out of a batch's range | A leader can be suspended while in doubt, and those waits would then end early. It mends no stored gap. Not built. |
| Bound a gap's width | It needs a threshold for how long a batch can be open. Not built. |
| **Cut gaps off at a certain time** | Chosen. |

**Cost.** One test of a flag in each round, and a write if a gap changes. The waits in a stored gap begin again once, at
the mend. A saga whose timer fell due while the gap stood has already been dated to its end, and stays so until it gets its
signal or is cancelled: nothing tells it from one that began in a time of doubt, whose deadline counts from the later clock.

**Tests.** `ClockStepsTest.waitsAndKeysEndOnTimeOnceAFastClockIsSet` holds a batch open by delaying its predecessor's
answer, and steps the leader's clock. It failed whenever the crash came 2 to 20 ms after that answer. Any later, and another
batch follows the wide one, which is why real runs seldom met it. `GapKeeperTest` has the stored gaps. In the simulation,
`CLOCK_STEP` now restarts a third of its nodes on their wrong clock, and `WAITS_END_ON_TIME` begins a wait on each shard once
the clocks are right. No seed could have noticed before, since a run with a wrong clock is given 25 hours to end its work.

**Wrong guesses.** We expected any restart on a wrong clock to show it in the seeds, but with the fix taken out 1,157 passed.
A leap just after a burst of requests passed 200 more. The fault now delays the node's incoming frames too, as the test does.
With `CLOCK_STEP` forced into every recipe, 1 seed of 303 then failed without the fix (822164), and it passes with it. So the
seeds catch this only rarely, and the scripted test is the guard.
