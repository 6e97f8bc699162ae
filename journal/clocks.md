# Time that can't run short

One wrong clock must make nothing early. The end of a wait is easy: it falls due when two replicas have *reported* the time
as passed, and a delayed report only makes that later. The start is the hard part. A deadline is "now + 30 s", and there a
delayed reading errs the wrong way.

## What failed

| Rule for "now" | How it ran short |
| --- | --- |
| The median of the leader's clock and its peers' readings, each aged from its arrival | A slow leader and one reading 3.7 s old made that reading the median (seed 40039537). |
| The same, but the latest of the three when no two agree | A slow leader whose only peer is delayed has two low values and nothing else. With 400 ms of delay, a 60 s schedule rang early in `WrongClockTest`. A clock and a reading that are behind by the same also "agree". |

No rule on one-way readings can work: a right peer behind a slow link sends exactly what a slow peer would.

## Ceilings

A round trip tells them apart. Each replication frame carries a stamp from its sender's monotonic clock, and gives back each
peer's last stamp plus the time that it was held. So the leader knows a moment, by its own monotonic clock, *before* which the
reading can't have been taken. The reading plus all the time since then is a ceiling on that peer's clock, however the delay was
divided. Of any two clocks one is right, so the larger of any two ceilings is not behind the true time. With three, the median
is the least such value. A leader always has a ceiling, since its election was a round trip.

- A ceiling is high by the delay on the way out. The tightest of the last second is kept, so one slow frame lengthens nothing.
  A reading above the kept ceiling shows that the peer's clock has stepped, and replaces it.
- Within 10 ms of the ceiling the leader uses its own clock. Otherwise `turn.now()` would always be a few milliseconds in the
  future. That is the promise's meaning of a "right" clock.
- Stamps start at a random number, and an echo from before the clock was made is ignored. After a restart, the echo of an old
  stamp could otherwise pass for a short trip.
- Frames are broadcast as one array, so each carries both peers' echoes: 12 bytes in all. Frames of their own for this would
  have left a new leader with no ceiling for its first turns.

## Two clocks that disagree

While one node is down and another's clock is a day fast, the leader sees two clocks a day apart, exactly as it would if the other were a day slow.
Handlers count delays from `turn.now()`, so taking the earlier clock could make "in an hour" fire a day early. We first took the later one and left it at that.
[The time that was last agreed now breaks the tie](bugs/now-follows-a-fast-clock.md), and handlers that read the time wait if nothing does.

## What remains

A reading counts for up to 2.5 s after it was asked for, or until a newer one if it is the only one. A clock that has just been
put right is "wrong" for that long. A [suspended machine](bugs/old-readings-after-a-sleep.md) is behind until the next frame from a peer, so
[a turn that read the time waits for one](bugs/suspended-leader-commits-past-time.md).

## The age of a call's key

A key's age ran from `passed` at the first attempt to `now` at the retry. With two clocks a day apart, that is a day at once.

- **A fast clock** made every retry seem too old, and it was looked at again after 60 s. Checkouts' p99 was 63 and 66 s on real machines.
- **A slow clock** left a call waiting for an operator in seed 1330502828, one of 240,000. The leader's clock was put right 58 ms after it had dated the call.
  Since a shard's time never goes back, this needs a shard that is new, or has been idle or degraded for most of a lifetime.

| option | verdict |
| --- | --- |
| Date calls by the later clock | If that one is the wrong one, the call is repeated after the service has forgotten its key. Not built. |
| Bound the age by the leader's monotonic clock | It stands still while a laptop sleeps, with the same result. Built without its witness, it fails `UnknownChargeTest`. |
| Measure the age on each wall clock, and take the larger | It mends a clock that stays fast, but not one that is put right. Not built. |
| No first attempts while the clocks disagree | One dead node and one wrong clock would stop all calls. Not built. |
| The simulation resolves such calls, in runs that had a clock a day slow (`decd4fd`) | Taken back: a planted bug that had failed 63 seeds of 8,000 then failed 7. |
| **The monotonic clock, with a peer as its witness** | Chosen. The seed passes, and the simulation's check is unchanged. |

Replication frames already carry both of a peer's clocks. So `Stopwatch` sees three other clocks move against its own monotonic one:

| what happened | own wall clock | peer's wall clock | peer's monotonic clock | verdict |
| --- | --- | --- | --- | --- |
| One wall clock stepped | either one jumps | | | vouched for |
| The leader slept | jumps | jumps | jumps | not |
| The leader was suspended, with both of its clocks | | jumps | jumps | not |
| All slept, as on one laptop | jumps | jumps | | not |
| The peer restarted | | | jumps | not by that peer |

A jump is over 30 s, so that a late frame seldom looks like one, and each bound has a minute added. That is too coarse for `turn.now()`, or for a `keyLifetime` of
seconds. A peer vouches only by a round trip after the last jump of any clock. Two things are timed:

- **First attempts,** only while the clocks disagree, and at most 4,096 for a leader. When `passed` catches up, the row gets a later date, which the next leader inherits.
- **The last agreement,** by followers too. That covers the calls of a leader that died.

No stored format or frame changed. A call that only seems too old is looked at every second, and not on an event, since its row is indexed by time alone.

**Wrong guesses.** A test of random sleeps, steps and restarts broke two versions. The first looked only for forward jumps, and so missed a sleep behind
an unseen step back. The second let one peer vouch after the other had shown that the leader slept. The mend for that first took any two jumps for such proof, and so a restart
after an old sleep. And a retry under a fast clock comes a second late, by design, which the first draft of its test had not allowed for.

**What can still fool it:** the leader's and the peer's monotonic clocks stand still for equally long, and one of their wall clocks loses just that time too.
That is exactly what a step of the other wall clock looks like. It breaks the assumption that monotonic clocks keep running, on two machines at once.

## A time that stepped back by 10 ms

A leader uses its own clock within 10 ms of the ceiling, and otherwise the ceiling. With a round trip of 20 ms it went to and fro, so one turn could read a time before the last turn's.
A schedule that was set for `turn.now()` was then not yet due, and the next turn replaced it. `HeldTurnsTest.throughSplits` passed only by its seed: 5 of seeds 1 to 12 failed.
A leader's time now stands still through any step back of up to 200 ms, and all 12 pass. A larger one is a wrong clock that has been outvoted, and is followed at once.
