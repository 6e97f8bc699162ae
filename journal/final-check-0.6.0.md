# The final check of 0.6.0

An independent tester, a model that wrote none of the runtime, listed the promises and judged each from a record of what clients sent and got.
[Earlier releases' checks](final-check.md) are apart.

**No run gave a wrong answer or lost anything. On starved cores, four runs missed rules of timing.**

## The promises

The rules are those of `checks/history-checker`. A rule's number is its promise's in [the manual](../docs/promises.md). The first five are also what Tidewell asks for.

| promise | what judges it | result |
| --- | --- | --- |
| Nothing acknowledged is lost | Rules 1, after empty and old disks and a last kill of every node | Held |
| A saga or a tree is all applied or all undone, and money is conserved | Rules 2, which meet late steps under deadlines of 60 ms | Held |
| A step, undo, event or keyed call takes effect at most once, and an outside call keeps its key | Rules 3, with the service's own log | Held |
| Each sender's order holds | Rules 4 | Held |
| A schedule fires once and never early | Rules 5 | Held. Schedules were late on starved cores. |
| Reads are linearizable, in collections too | Rules 6 | Held |
| A refusal has no effect | Rules 7 | Held |
| A signal's or a cancel's answer is true, and a callback comes once | Rules 2 and 3 | Held |
| The Java client keeps its calls' order, and the Python and TypeScript clients their batches' | Rules 4, through those clients | Held |
| An acknowledged webhook is used, listed or fallen back | The webhooks' ledger | Held |
| Feeds, scans and indexes miss and repeat nothing | `finding.py`, and the lists' feed | Held |
| A declared rate bounds the attempts that begin | The service's log | Held |
| Retries, resolutions and purges do what they say | `opdeploys3` | Held |
| Routers change no answer | `routerchaos6`, `fivearchive6` | Held |
| Five copies survive two faults, two bad disks included | `fivechaos7`, `fivearchive6`, `fivesingle5` | Held |
| A watch shows only what is durable, never goes back, says when it has skipped, and misses no change in silence | **New:** `watches.py`, in every scenario but the first | Held. With faults one at a time, a watcher heard within 4.2 s. |
| A restored second has each write answered before it and none sent after it, with no step or event half delivered, and money conserved | **New:** `archive3`, `fivearchive6` | Held in six restores |
| A missing, damaged or repeated object gives a right cluster, or a refusal that names a second which works | The same, and `archive-restores-any-second`, which also audits Tidewell's stock | Held |
| The loss of every disk loses about 3 s at most | `archive-restores-any-second` | It lost 0.31 s. |
| `turn.now()` does not follow one fast clock | **New:** `setclock3` | Held. No turn was over 1 s ahead. |
| A new leader within 2 s | `fivesingle5` | Held with five copies: at most 1.24 s after six double faults. Three copies were not timed. |

## The runs

All ran on one machine of 32 cores, whose load is given. Each had five or six cores, which other work mostly shared.
The runtime's sources are the same from b56eb653 to 079e87e4.

| scenario | seed | commit | load | checks | rules of timing that were missed |
| --- | --- | --- | --- | --- | --- |
| `opdeploys3` | 6401 | bb15d0e0 | 60 to 95 | 2,429,920 | Five. A schedule was 140 s late, a probe went unserved after healing, and a backup took over 240 s. |
| `archive3` | 71010 | bb15d0e0 | 60 to 95 | 451,696 | Two: an interval's phase, and a probe after healing. |
| `routerchaos6` | 71020 | bb15d0e0 | 79 to 95 | 613,561 | |
| `setclock3` | 71021 | bb15d0e0 | 84 to 95 | 436,227 | One. A schedule was 13 s overdue, behind a minute of its object's interval. |
| `fivechaos7` | 71030 | f68d1fff | 50 to 62 | 581,179 | |
| `archive-restores-any-second` | | f68d1fff | about 60 | | |
| `opdeploys3`, beside a sweep of seeds | 6401 | b56eb653 | 37 to 140 | 2,023,039 | |
| `setclock3`, on nearly free cores | 71021 | b56eb653 | 80 to 137 | 582,707 | |
| `chaos3` | 71040 | b56eb653 | 100 to 137 | 1,173,063 | |
| `fivearchive6` | 71050 | 628ab445 | 55 to 143 | 438,602 | |
| `newchaos3`, on the cores of a benchmark | 71060 | 628ab445 | 55 to 88 | 600,979 | One: an interval's phase. Most probes got 429 before the first fault. |
| `routerchaos6` | 71080 | 628ab445 | about 55 | 744,712 | |
| `newchaos3`, on freer cores | 71060 | 079e87e4 | 47 to 55 | 858,378 | |
| `fivesingle5`, on freer cores | 71071 | 079e87e4 | about 45 | 401,846 | |

The first four shared six cores with each other and with a whole CI run. Three of the four runs that missed were repeated with the same seed on freer cores, to tell load from a bug. `archive3` was not.

- **`opdeploys3` overloads itself when it is slow.** It splits until three deploys have ended, so a slow run gets more shards and is slower still. The first had 61 on three loops, and the second 46.
  Even the second refused 50,000 attempts for overload, and had a gap of 28 s. The slow backup was copying all the time, at 300 to 800 files a minute, through three restarts.
- **Gaps are long when faults overlap on starved cores:** up to 93 s. Only scenarios with one fault at a time judge them.

## The latest changes

| change | what met it | finding |
| --- | --- | --- |
| A saga's row is two types, and its transitions are asserted | Every run, with purges, trees and restores | No node's log has a broken assertion. |
| A peer's ceiling is given up when its clock is set back | `setclock3`, with links of up to 0.7 s | By a reading, a slow frame that echoes nothing can give up a sound ceiling. That costs one round trip, in which handlers that read the time may wait. |
| Finished log segments are read through the page cache | Each node that returned, from f68d1fff on | No log reports damage. A segment counts as finished only once the next has a durable frame, and a stale page would fail its salted checksum. |
| The pacer | The service's outages | Its calls kept their keys and their declared rate. The pace itself is not judged. |
| Warm-up | Nodes warmed up in `opdeploys3` and `routerchaos6` | Nothing. This load is far below the peak, for which warm-up exists. |

## Tests that were judged

- **The simulation's wait for rest was too lax, and is mended.** If any shard's saved pace had changed, every shard got a second minute, even to catch up or to delete a replica that had moved.
  Now all other shards must have been at rest together within the first minute. Seed 7101863 still passes at 83aa2874, where only shards whose pace changed were restless. No test shows the laxness, which was found by reading.
- **`ProcessTest`'s paused handler is as strict as before.** It now can't end before the pause. A watchdog that was planted to charge the pause fails it.

## Wrong guesses

- A first `newcalm3` (seed 71001) failed two of the new rules, by the tester's mistakes. The watcher took the stream of events for a chunked one. And a watch that last saw no object may miss a whole life of it without `skipped`, as the manual says.
- An object that is copied to another name is not read twice. It fails its decryption, and is left out with a warning. So these runs do not show that an upload which a node repeats is harmless.

## Not checked

Speed, the flash sale and the death of a host at the peak; lost unsynced writes; the expiry of keys and ids; regions; Kafka; workers; tokens; releasing a restored cluster's calls; and the roll from 0.5.0.
