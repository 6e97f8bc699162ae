# A cut with no global pause

## Problem

[A backup](backup.md) held every shard still from its own cut until all had cut, so that [no client's later write was kept without its earlier one](bugs/backup-reorders-client-writes.md).
The hold ran out after 2 s, and that spoilt the attempt. On 450 hosts of one core no backup got its cut: some shard was always slower than that, and every attempt paused the rest for 2 s.
Any split or change of leader during the attempt spoilt it too.

## Options

| Option | Outcome |
| --- | --- |
| A longer hold | The pause is as long as the slowest shard takes. |
| Stamps alone | Sagas stay whole, but one client's writes do not. That was the bug. |
| Give clients a stamp to send back | Only our own clients would, and causes also pass through people and providers. |
| Each shard cuts at a time that it was told beforehand, and waits out its own uncertainty, as Spanner's commit wait does | Chosen. |
| The same, with each shard told a delay in place of a time | Needs no agreement of clocks. But the wait is then the coordinator's round trip to a busy shard, and cuts could not recur with no coordinator. |

A cut is now named by its time. A leader ends a batch with it once the ceiling of its time gets there, and runs no turn until that batch is sealed. It then seals nothing more until
the floor has passed the time, and [lets no answer or call out](archive.md#what-failed) for 30 ms more. An answer from after the cut therefore leaves only when every other shard would cut before its next turn. The 30 ms are twice the 10 ms that a right clock may
be off, and the 10 ms by which `ShardClock` rounds a ceiling down. Stamps keep sagas whole whatever the clocks say.

## What had to be settled

- **The appointment is a row.** A new leader and both halves of a split take the cut before their first turn. So a shard may have no leader at the time, and a hand-over need not be put off.
- **Lateness is judged by the coordinator's stopwatch,** and not by the shards' clocks, or one fast shard would fail every backup. The notice is twice the slowest round so far, and doubles each time that it is missed.
  The time itself is the median of the shards'.
- **A cut's own batch bears the stamp before it.** A starved shard has a high ceiling, and cuts early. Had its parcels carried the new cut, every receiver would have cut early too, and waited.
- **Backups keep their count,** apart from the cut's time. With the time as its number, a cluster that had gone back could pass the bucket's test of lineage after one backup to anywhere else.
- **A split is stamped.** A sender that had not cut could learn of a later split from its node's map, and open a channel to a shard that the backup lacks. Each `ShardSpec` now carries the cut before its split,
  and a leader uses a map only once it has reached that. Ignoring the map, and learning splits only from receipts, would have needed no stamp, but finds a thousand shards one round trip at a time.
- **The directory's agreement has no stamp.** It leaves after a commit, so the wait covers it while clocks are right. A restore already allows for routes and builds that changed after its backup.
- **The hold stayed for format 5,** in `HeldCut` and `CutHold`, and went with 0.7.0, which runs beside 0.6.0 only.

## Wrong guesses

- The coordinator first asked for the cut as soon as it thought the time had come. Its estimate of the shards' clocks is an upper bound, by as much as a round takes, so after a slow round it made every shard
  cut early and wait: the global pause again. A test with a slow first round showed a start answered 1.5 s late. It now sleeps one slowest round longer.
- I expected random seeds to catch a shard that cuts only when it is asked. Several minutes of seeds did not, because the request usually comes within the 30 ms. It takes a shard that is frozen at the time.
- I kept the files only on the leader, as before, and let the rare loss cost an attempt. On 480 real hosts, amid some 400 splits and moves, both attempts of a backup failed on one shard that no longer had its cut. At that size it is not rare.
  Now every replica saves the cut as it applies it, and a shard that one node has lost is copied from the next. That costs each follower one checkpoint a backup. A store can't be saved while a split's upper half awaits its copy, so the leader puts that batch off until it can.

## Checked

`BackupMomentTest` has writers that go from shard to shard, under right clocks 20 ms apart, one wrong clock with and without a node down, a late arming, a lost leader, a split, and a shard that is frozen for 12 s.
With every clock up to 400 ms wrong it audits the channels. The seeds that restore now audit the channels of every backup that they take, and the order of three such writers.
Ten planted bugs, `cut-*` and `split-has-no-stamp`, each have a test that catches them.

`StarvedBackupTest` with `-Dskald.hosts=600` backed up 1,800 simulated shards at its first attempt, under 3,000 checkouts a second, while one host ran for 10 ms in every 150. The restored cluster had 20 writers' writes in order. That is one run, of 16 minutes.

## The backup that copied nothing for a minute

[Among 468 real hosts](where-the-time-goes.md), one of them starved, a backup to a folder had copied nothing after 56 s. We blamed the starved host: a notice that doubles, or a wait for its checkpoint. The hosts' records say otherwise.

- The logs show one arming, and the cut 2 s after it.
- Each host then served one request beyond its samples and leases. For the 2nd and the 101st host that was within 16 s of the cut, for the 251st within 31 s, and for the 401st and the last within 51 s.

The command was asking each host which build it ran, one after another, at a tenth of a second each. It now asks all at once, as a backup to a bucket always did. The simulation has no such step, so `StarvedBackupTest` could not show it.
`CutClientTest` does. This has not been run again at that size.

`backup-ends-beside-starved-host` keeps the directory's leader at a sixth of its time throughout, among six real nodes on three cores. A backup of 120 MB took 8 s to a folder and 15 s to a bucket, each at its first attempt, and both restored rightly. That is one run.

Copies still begin only when every shard has saved its cut, and a starved host still sends its own files. Both delay only the backup, and its followers' files would share nothing with the last one.

## Order under any clocks

0.5.0's hold kept a client's order whatever the clocks said. The timed cut needs shards' times to be within 30 ms, which fails only if two of one shard's clocks are wrong and the cluster has more nodes than copies.
We looked for a way to have both, by argument alone. A coordinator can't tell a shard whose clocks are 100 ms fast from one whose request took 100 ms longer and whose answer took that much less. So some shard must wait out a round trip to it.

| option | why not |
| --- | --- |
| Widen every shard's 30 ms to the spread that the coordinator measures | That includes the slowest round, which is the global pause again. |
| Widen it only when the answers prove a spread | It misses any error below the slowest round, so the promise would keep its condition. |
| Hold until the coordinator releases, for 250 ms at most | It is whole on a quick cluster. But one slow shard then costs all the others 250 ms. |
| Tell each shard a delay, and have it wait out its own round trip | It is whole with no global pause, and is the one to build if this matters. Each shard needs its own timed exchange, and a change of leader must spoil the attempt again, as it did at 450 hosts. |

0.6.0 kept the condition. 0.7.0 builds the last row, as follows.

### A window for each leader

Every answer to a backup has a reading of its leader's monotonic clock, and the coordinator times each request by itself. It chooses a moment on its own stopwatch, and tells each leader between which two of its readings that lies.
The leader cuts at the first, commits nothing more until the second, and answers 30 ms later. So a shard waits out only its own round trip, and no wall clock takes part.

The objection was that a change of leader spoils the attempt. It need not. The cut still has its time, a new leader goes by that, and the others wait for both. Only then does a backup's order rest on clocks.
The window costs each shard its own round trip once a backup, queues included. That has not been measured on a large cluster.

### Seconds in doubt

The archive has no coordinator, so its cuts go by clocks. An independent tester showed three ways in which one fault beyond a dead replica, or a suspension alone, broke them:
[a fast clock](bugs/one-fast-clock-reorders-archive.md), [a slow one](bugs/archive-stalls-writes-each-second.md) and [a suspension](bugs/suspension-reorders-restored-second.md).

| option | outcome |
| --- | --- |
| Wait out two clocks' whole difference | Right, but a shard then answers nothing for up to a second of every second. |
| Remember which clock was outvoted before the third died | Only narrows the case, so I first left it out. But a clock that has drifted is wrong long before a node dies, and the archive would then have stopped for every restart. Added, as the row `WrongClock`, since only the leader hears all three. It counts only while the two still differ by as much. |
| Have all shards cut by the directory leader's clock | Right under any clocks. But the archive would stop with the directory, every change of its leader would need a rule, and its own suspension another. Not built. |
| Have a peer confirm the time before every batch | Ends the suspension's case, and doubles every commit's round trips. |
| Mark the cut as in doubt, wait for nothing, and don't offer it | Chosen. |

`CutTiming` has the rule. A cut is in doubt if turns ran since the last while the shard's clocks were certainly over 70 ms apart and neither was known to be the wrong one, if the machine was found to have stood still, or if a stamp forced it that much too early.
The doubt is a row, so the next leader inherits it, and a segment's link repeats it, so a restore sees it in the heads.

- **It must be known when the cut is sealed,** or the latest second could never be judged. So the batch that ends in a cut waits for a peer's answer before it is proposed, which is one more round trip a second.
- **The limit is on error, and not on the wait.** A limit on the wait was the first idea. But a starved host's late frames lower its floor, and it would have put most seconds of a large cluster in doubt.
- **A shard in doubt cuts by the earlier clock.** By the later, its stamps would make every sound shard cut early and wait.
- **`restore` takes the last second before, and says so.** A refusal would leave the operator to search. `--any-order` is there because a doubt can last as long as two faults do, and after a disaster a later state with whole sagas may be worth more than order.

## Left

A window and a time could be over a second apart, and a leader that died just after a suspension left no doubt. [Both are mended](bugs/short-suspension-fails-seeds.md).

A backup still starts again if every replica of some shard dies or moves before its files have been copied.
