# What a shard's time guarantees

## The problem

An independent tester found five wrong answers in the gaps between special cases: a hold of 200 ms, a dispute at 1 s, a reading kept for 1.5 s, and a witness of the last batch. So we wrote the guarantees down first, and then gave each one rule.

| guarantee, while at most one clock is wrong at a time | rule |
| --- | --- |
| Nothing falls due early. | Only readings that held together agree. When a clock steps forward, a peer that was ahead must be asked again before it counts, and likewise backwards. |
| The time that handlers read never goes back, under any leader. | A certain time is a floor for all later ones. A new leader takes its floor from the last batch's dates, unless those were in doubt. |
| No wait counts from before a suspension. | A follower takes no batch that could hide over 250 ms of one, and each new leader adds that much to the last batch. |
| Once the clocks are right, new waits and keys end on time. | [No gap reaches past a certain time](bugs/mended-clock-stops-time-outs.md). |
| No outage lengthens an answered wait by more than that. | A date that an earlier batch gave is never distrusted. |

The hold of 200 ms has gone. The bound of 250 ms replaces that of a second, and covers the cases that the witness missed. No rule adds a message or a byte to a commit: a round pays a few comparisons, and a frame one.

## Readings that held together

| option | verdict |
| --- | --- |
| Count a peer's reading for less than 1.5 s | Any span leaves the same gap, and a short one stalls the time on a slow link. |
| Count each clock by its least reading of the last 3 s | It needs no detection, but makes everything 3 s late after a sleep. Not built. |
| A step ends every earlier round trip | A peer that returns 0.9 s fast would be one of two clocks for a moment, and be followed. Not built. |
| **A step ends the round trips of peers that were ahead** | Chosen. A reading that is not ahead can make nothing early, so a healthy cluster never notices. |

`passed` now takes only readings that end a round trip, since no other shows when it was taken. A clock that is wrong, right and wrong again between two heartbeats is still not seen.

## Keys and the monotonic clocks

At first we did not hold keys' expiry to the monotonic clocks, since that protects only against clocks that are wrong together. But a single node has just one, a common time server sets them all, and a forgotten key is a payment made twice.
Each replica now keeps a `SteadyTime`: for a retention after any moment, the time for expiry moves on from there no faster than the monotonic clock. Its store and its turns both go by that.

| option | verdict |
| --- | --- |
| The leader records a leap as a gap | It would survive restarts. But followers drop rows before that commits, and a leap of years that is mended would stop expiry for years. Not built. |
| Note only the times of batches | An idle replica could not tell how old they are. Not built. |
| **The least lead of the shard's time over the monotonic clock, in the last retention** | Chosen. It is noted at each tick, and needs no row. |

The price is that keys and ended sagas are kept longer by any sleep or leap, for one retention, and by up to a second always. A replica that starts after the leap [learns of it from a row](bugs/restart-forgets-clock-leap.md). The journal's entries go by the wall clocks, as before.
The simulation skips idle time on the wall clocks alone, so `Loop.elapsedMillis` counts that in. The test is `ClockStepsTest#aKeyHasItsRetentionThoughEveryClockLeaps`.

## A time that never goes back

The floor can't be every time that a leader has used. While two clocks are in dispute, deadlines count from the later, which may be a day ahead.

| option | verdict |
| --- | --- |
| A row that marks a batch's dates as uncertain | It is exact, but a leader of 0.6.0 would not write it, and its successor would stand still for a day. Not built. |
| Inherit a date only if it is near | A batch may hold certain times and then an uncertain one. |
| **Bound how far ahead a certain time can be, and inherit that much at most** | Chosen. A time whose floor and ceiling are over 2 s apart is no longer certain. |

That bound also keeps one slow round trip from stopping the time: after all machines were paused for an hour, a ceiling could be an hour ahead, and had counted as certain.
A leader whose predecessor died in a dispute could then begin up to 2 s ahead, so [we built the row after all](bugs/doubted-date-puts-time-ahead.md), and the bound serves format 6. A query commits nothing, so the next leader knows nothing of its time.

While the time stands, a sealed batch moves it on by a millisecond at half the clocks' pace at most, so that it neither runs away nor gives many batches one date.

## One date in two batches

A shard that commits over 1,000 times a second, or whose time stands, gives one date to several batches. If the last of them was distrusted, so were the answered ones. By reading, that is also why `restart-lengthens-waits` failed now and then.
Spacing commits by a millisecond would be exact, but slows every sequential client on a fast disk, so we did not build it. A shared date is now trusted. That can shorten the wait of a start that was never answered,
if its leader was suspended within that very date and crashed before it had heard a peer.

## Short suspensions

| option | verdict |
| --- | --- |
| Followers log when they took a batch | It is exact, but needs a record in the log and a field in the restart's reports. Not built. |
| Refuse a leader whose echo is 10 ms late | A follower can't tell a suspension from its own busy loop, so that would repeat many entries. Not built. |
| Add the old bound of a second to each last batch | An approval that is a second late would be taken after every outage. |
| **Lower the bound to 250 ms, and add that** | Chosen. |

A leader that learns of a suspension above the bound steps down, since followers would take its entry when it is sent again. So a suspension of 0.25 to 1 s now costs an election, which took 82 ms in `TimeInOutagesTest`.
A follower's pause of that length costs one repeated entry. Beside a node of 0.6.0 the old bound still holds.

## Seeds

`CLOCK_STEP` now draws sizes on both sides of each bound, and half the time hands its error to another clock as it ends, often with the first node killed. `SUSPENSION` draws half of its lengths from 20 ms to 1.2 s. `Metronome` notes any turn that is dated back.
