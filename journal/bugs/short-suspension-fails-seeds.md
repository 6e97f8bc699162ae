# A suspension of under a second failed seeds

**Found by** CI's share of seeds at 38406feb7, where 2 of 1,000 failed. Earlier shares had passed. The simulation has drawn suspensions only since b9b85bfec, and 134 struck in these seeds.

**Seen.** Both replay at 84efea080.

| seed | fault | what broke |
| --- | --- | --- |
| 943747051943 | A machine's clock is 809 ms behind as it wakes. It takes a start, and answers 503 as it steps down. | The saga's wait of 1 s was over within 730 ms of that start. |
| 943747051009 | A machine's clock is 826 ms behind as it wakes, and its process restarts 20 ms later. | A backup, with no archive, has some of a client's writes without earlier ones. |

**Wrong guess.** We took both for a batch that only the suspended leader held, and that commits later with its old date. Traces of the clocks showed two other causes.

**The wait.** A suspension was found in two ways: both of a peer's clocks had leapt alike by over 10 ms, or its wall clock alone by over a second. The only live peer had restarted 0.7 s earlier, so its monotonic clock was of another run, and 809 ms passed both tests. The dead peer's last reading then sided with the leader, which dated turns 809 ms back for two seconds, and answered them.

There is now one rule, in `PeerClock.hear`: **a peer's wall clock that is past its ceiling shows a suspension, unless its monotonic clock shows that ours kept pace.** The bound of a second has gone. Only a leader distrusts its dates for it, or every restart of a cluster whose clocks are 30 ms apart would lengthen waits.

**The backup.** The suspension only caused an election. A cut has a window for each leader, and a time for any later one. One slow answer had put the time 1.2 s after the windows. One shard cut by its window and did not wait so long for the time, and the other's new leader cut by the time. Any change of leader could do that.

The rule, in `Backup.requireOneMoment`: **either every shard kept its window, or every shard kept the time.** Otherwise the attempt fails. A shard with a window also waits for the time, up to 2 s, so that seldom happens. A window counts as kept only if the same leader's later answers still fit it, which also shows a suspension of the coordinator.

**Three siblings,** each with a test.

| case | rule |
| --- | --- |
| A dead peer's frame lay in the socket, and was read just after the live peer had shown the suspension. It seemed fresh, and outvoted that peer. | For as long as the suspension had lasted, and 1.5 s at most, no reading counts that is behind the witness's. |
| A slow link hid 400 ms from the followers, and all nodes restarted. | While a link is slow, a batch's dates allow for its round trip. A follower's own verdict replaces that. |
| A leader woke after a cut's time, had one more batch taken, and died. | A new leader doubts a cut if the batch before it may have begun later. |

| rejected | why |
| --- | --- |
| Any change of leader spoils a backup | No attempt would succeed among hundreds of splits and moves. |
| A round trip before each batch while a link is slow | One slow follower would double every commit's wait. |
| Keep that allowance even if a follower knows when it took the batch | `orIfASlowLinkHidALongerOne` showed waits over 500 ms too long. |

**Sweep.** With half of all faults made suspensions, of lengths within 30% of each bound from 10 ms to 2.5 s, 84efea080 failed 1 of 986 seeds, and the fix none, with about 1,400 suspensions. So seeds are weak evidence here, and the directed tests matter more.

**Cost.** No message or byte on a healthy commit, and one more loop over two peers. It was not timed. A peer that restarts with a clock over 20 ms later now looks like a suspension: it costs a doubted second, and over 250 ms an election. By arithmetic, one death of a busy leader in four withholds a second of the archive. Each shard waits out the median shard's request once a backup.

**Tests.** `LastBatchTest#aPeerThatHasJustRestartedStillShowsASuspension` and `#evenIfAllRestartAfterASlowLinkHidIt`. `ShardClockTest#aDeadPeersLateFrameDoesNotOutvoteTheWitnessOfASuspension`; two tries to show that case on a whole cluster failed. `BackupMomentTest#aShardThatLostItsWindowCutsAtTheSameMomentAsTheOthers` and `#aCutIsNoBackupIfItsLeaderWakesAfterItAndDiesWithOneMoreBatch`. `SUSPENSION` now restarts a peer a third of the time.
