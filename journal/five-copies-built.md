# Five copies, as built

**The problem.** [The rules](five-copies.md) were modelled, but the code assumed three in some forty places. Three copies had to keep their bytes, for the roll from 0.5.0, and their cost.

## Choices

| question | options | chosen, and why |
| --- | --- | --- |
| One restart guard or two? | With a quorum of two, the rules for five are nearly those for three. | Two, behind `Inquiry`. A group of three lets its bar fall with one peer's report, takes upper bounds from a peer that is replaying, and has a rule for empty peers. A node of 0.5.0 names no run. One guard would have changed all that for every existing cluster, to save about 150 lines. |
| What does a peer report while it replays its log? | An upper bound, as with three, which the model lacks. Or nothing. | Nothing. Counting it as without its store would be wrong: it may be the one sound disk that holds a member's return. And a bar that is overstated can't be reached until the truth is told anyway. |
| What if a peer has a tail that it has yet to sync? | Report itself as lost. Or nothing. | Nothing, since a lost replica goes by one lost peer, and would clear its log on that report. |
| When does a stuck round begin again? | After a time. Or when a peer reports less than it did in this round. | The second. A time-out would never let a round end over a link that is slower than it. |
| How does a shard shrink? | By 5, 4 and 3. Or in one step. | In one. With two dead there is no group of four to go through, and four are less available than either. Spin found no error in 9.2 million states. |
| Which clocks count? | The median of five. Or the two freshest peers. | The two freshest give the estimate, so the arithmetic for three is unchanged. Work falls due by the third highest reading once four are heard, so two fast clocks in one region make nothing early. |
| Where is the number of copies kept? | In `node.toml`. Or in the directory. | In a row of the directory, and until then it is the size of the founding placement. A key in the file would invite an edit that does nothing. |
| Is a member left out if only its link to the leader is cut? | The plan was to keep `Seek` for three. | It is kept for all sizes, through one other follower. Otherwise one cut link would use up half of the group's room. |

Two dead members are dropped in one step, and one newcomer is added. With no node to spare, the group stays at five with two out, so that they can return.

## Elections

With three, a dead leader leaves two, and a tie is broken between them. With five it leaves four, of which two have the best log, because only two are sent each entry at once.
Both could pass their pre-vote and then split the other two. So in a larger group, a pre-candidate that grants a rival's pre-vote withdraws, once in each term.
We added that by argument, and did not measure elections without it.

## The simulation

One seed in seven has five copies. A second bad disk is allowed once no map and no saved copy of a disk has a group of three, and never after a shrink has been asked for.

The bugs in the guard need an acknowledgement that is forgotten before its quorum is complete, which lasts a millisecond. So the fault `FORGOTTEN_ACKNOWLEDGEMENT` stages that, between any leader and two of its followers.
Each planted bug was run for 40 s on seeds that are founded with five:

| planted bug | seeds that failed | and CI names |
| --- | --- | --- |
| `commit-on-two` | 9 of 52 | `FiveCopiesTest.twoDisksDoNotCommit` |
| `three-reports` | 12 of 55 | `threeReportsAreNotEnough` |
| `no-second-round` | 1 of 62 | `aPeerThatHasRestartedVoidsEarlierReports` |

## On real nodes

The history checker ran five nodes on four shared cores, under a light load. Its probes are 0.2 s apart. These gaps are [overstated](#the-faults-again).

| fault | longest gap, s |
| --- | --- |
| Two die together, and return with empty disks | 1.1 |
| The same, with old disks | 1.4 |
| One dies while another restarts | 0.8 |
| One dies while another stalls | 1.8 |
| Two stall | 2.4 |

Nothing was lost in those, nor in going from three copies to five and back beside eight splits, a deploy, three deaths and three pauses.

On a quiet machine, five nodes of 4 cores took 5,000 checkouts and 5,000 events a second, with an outside audit:

| fault | runs | longest gap, ms | |
| --- | --- | --- | --- |
| Two die together, and return after 30 s | 2 | 316 and 352 | From 7 s after the deaths, the p99 was 124 and 93 ms, against a limit of 100. That span includes their return. |
| Two stall together | 1 | 939 | |
| One dies while another restarts | 1 | 273 | |
| One dies while another stalls | 1 | 624 | |

**The rate was not settled** until [later](#the-rate). We searched for the highest rate with a p99 of 100 ms, on five nodes of 2 cores. To save time, three copies and five ran side by side, on cores of their own but one disk.

| pair | three copies | five copies | share |
| --- | --- | --- | --- |
| First | 18,220 | 1,915 | 11% |
| Second | 20,749 | 15,322 | 74% |

In the first, five copies finished all of 16,000 a second at a p99 of 148 ms, and then missed the limit at every lower step down to 2,000. The other cluster was being overloaded during some of those steps, so the shared disk is a suspect, but we did not trace it.
In the second, a checkout took 0.53 ms of CPU against 0.41. Run them one after the other before relying on either figure.

A commit of three copies sends the same frames as before. In the replication tests' harness it took 3.0 to 5.3 µs of CPU, against 3.8 to 5.0 before, on a busy machine.

## What went wrong

- **`StormTest` failed for five, and looked like a stuck replica.** Each failing seed had a 20 ms disk that took a checkpoint at every entry, and so applied 80 entries a second. A group of five commits more during a storm, so the backlog outlasted the 15 s that three are given. Larger groups get 30 s. Three are close to that edge too: one more random draw made 2 of 1,200 seeds miss it.
- **A shard with no copy in the first home kept a preferred leader in the third.** A replica in the second took the shard from it for good, so a rolling restart would have waited for ever. The planner now falls back by the same order.
- **A backup asked the directory for the number of copies, which a cluster of one node refuses.** A test on real nodes found it, after the change had been merged.
- **A 32 s gap in `fivechaos7` was no bug.** Two wiped nodes were still starting when a third died. They must hear that one, since it was not out.

## What an independent tester found

The guard, the quorums and the held entries were read against the rules, and nothing was found that loses a write. Three smaller bugs were mended:

- **A shrink beside two dead nodes never began.** What counts as an outage went by the number of copies that was wanted, so asking for three made two deaths hold every rebuild. It now goes by the groups that exist too.
- **`skald home ""` cleared the home,** as an unset variable in a script would.
- **The console never showed the home.** No test had opened that page with one.

On real nodes under audited work, these held: growth and backups behind a router, a backup with two nodes dead, two old disks at once, and the roll from 0.5.0.
So did a shrink with two dead, growth beside a death, and `assume-lost` of two. A copy without two folders was restored with nothing lost, and one late signal listed to be reconciled.
`restart`, `upgrade` and `lead-nothing` kept leaders at home, but that run's audit did not finish.
`HeldEntryTest` suspends a leader with a bare quorum, and cuts its power at a random moment.

**The run at 11% was not reproduced.** We simulated a steady load on five nodes, with some disks ten times slower. This is the p99 in ms, from 7 to 14 s after they slowed:

| slow disks | 0 | 1 | 2 | 3 | 5 |
| --- | --- | --- | --- | --- | --- |
| Three copies | 11 | 13 | 187 | 320 | 264 |
| Five copies | 11 | 12 | 16 | 344 | 335 |

So a disk that all five share can spoil the p99 at a light load, as in that run. Within 14 s of the cure both were back to 13 ms or less, also after disks sixty times slower.
Five real nodes on three crowded cores were also overloaded for 15 s, once with each number. Five copies finished 87% as many checkouts as three, at 3.0 ms of CPU against 2.5, and recovered 10 to 20 s later than three did. Those waits are noisy.

`StormTest`'s slow recoveries are as described above. Of 3,000 storms, all 12 that took over 8 s had a 20 ms disk and a checkpoint at every entry. So only storms with such checkpoints now get 30 s.

## A second independent test

By then the runtime had gained a warm-up before leading, claims, rests for slow hosts, copies that yield, and routers. A reading of those found nothing that assumes three.
The public `Sim` did, and `Sim.withReplicas(5)` now explores five nodes. 600 seeds of a bank with a restart, an upgrade and a day of schedules passed on it.

### The rate

Each search for the highest rate with a p99 of 100 ms had a quiet machine to itself. There is one search for each figure.

| five nodes of | three copies | five copies | share | CPU-µs a checkout |
| --- | --- | --- | --- | --- |
| 4 cores | 57,456 | 48,315 | 84% | 298 and 331 |
| 2 cores | 32,715 | 28,728 | 88% | 283 and 317 |

### The faults, again

The history checker's four scenarios lost nothing, but `fivesingle5` failed with a gap of 2.6 s when two nodes froze. The fault was the checker's.
A probe shunned any node that had just given 503, as the sound ones do during an election, and learnt of a frozen node only after 2 s. So from 1 s to 2.2 s nearly every probe went to the frozen ones.
Probes now mostly go to nodes that are serving, and the limit fell from 2.6 s to 2.2. These are single runs, on four crowded cores:

| fault | longest gap, s |
| --- | --- |
| Two die, and return with empty disks; with old ones | 1.2; 1.0 |
| One dies while another restarts; stalls | 1.0; 1.8 |
| Two stall | 1.6 |
| The home is cut off; a survivor restarts; the home returns (with the old probes) | 2.2; 7.0; 0.6 |

A switch of home and back gave no 503. In `fivechaos7` some shards waited 42 s, while two wiped nodes had yet to catch up and first one other node and then another was dead.

### Two that return

Two of five nodes died for 30 s under 5,000 checkouts and 5,000 events a second, on a quiet machine. The gap was 0.3 to 0.4 s, also when both disks were wiped.
But the p99 from 7 s after the deaths should be under 100 ms, and often was not. It was about 30 ms, except while the two caught up.

Each shard [reads through the others' entries](cold-nodes.md#catching-up), and the log bypassed the page cache. So each survivor read its log once for each shard that it led and each peer, which is ten times.

| option | verdict |
| --- | --- |
| Read each entry by itself | Not built. It takes thousands of operations a second, which many disks don't have. |
| Keep the last spans in the process | Not built. Shards catch up at different speeds. |
| **Read finished segments through the page cache** | Chosen. The segment that is being written stays direct, so no commit waits for a page that is being read. |

| | direct | through the cache |
| --- | --- | --- |
| Read from the disk, at 15% of the load, in one run each | 2,450 MB | 690 MB |
| Healthy after the start, s | 13.5 to 15.8 | 11.5 to 14.2 |
| The p99 from 7 s after the deaths, ms | 111, 119, 98 | 94, 122, 65 |
| The worst 2 s of the return, ms | 140, 144, 126 | 203, 212, 92 |

**We had expected that to end the waits, and it only shortened them,** from about 8 s to 6. Three runs each are too few to show a better p99.
What stands in the way is probably [the pace of copying](yielding.md). It starts at 256 MB/s on an idle host, and rises until syncs are over 20 ms late for 8% of the time. A checkout has six commits, and with two nodes behind each needs all three others.
The survivors still read up to 400 MB/s, from the one disk to which the returning nodes wrote. We did not try a gentler pace, or a disk for each node.

## Not built

The witness for a planned restart of three copies. [The model](five-copies.md#a-planned-restart-with-three-copies) shows it safe against an old disk, but it closes only half of that window, and no design can close all of it.
