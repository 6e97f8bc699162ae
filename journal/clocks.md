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

While one node is down and another's clock is a day fast, schedules fire on time but `turn.now()` is a day ahead. We looked for a
way to mend that, and left it. The leader sees two clocks a day apart, exactly as it would if the other were a day slow. Handlers count
delays from `turn.now()`, so taking the earlier clock would then make "in an hour" fire a day early.

The dead node's last reading, carried forward on the monotonic clock, could break the tie. But a suspended machine is behind on both
of its clocks, so that reading would side with the wrong one for the whole outage. And a follower that takes over has no
recent reading from the other follower.

## What remains

A reading counts for up to 2.5 s after it was asked for, or until a newer one if it is the only one. A clock that has just been
put right is "wrong" for that long. A suspended virtual machine whose monotonic clock stands still takes its old ceilings for
fresh ones, until the next frame from a peer.

## A call that a slow clock dated

Seed 1330502828, one of 240,000, left a call waiting for an operator. Its shard had two clocks, one a day slow, so the call seemed a day old once that was put right.

| option | verdict |
| --- | --- |
| Date calls by the later clock | If that one is the wrong one, the call is repeated after the service has forgotten its key. Not built. |
| Bound the age by the leader's monotonic clock | It stands still while a laptop sleeps, with the same result. Not built. |
| No first attempts while the clocks disagree | One dead node and one wrong clock would stop all calls. Not built. |
| The simulation resolves such calls, in runs that had a clock a day slow (`decd4fd`) | Taken back: a planted bug that had failed 63 seeds of 8,000 then failed 7. |
| **The call waits, and the seed is a known false alarm** | Chosen. A strict test would resolve only calls that were dated while their shard had two clocks. |
