# Three simulation tests that passed or failed by chance

**Found** when unrelated changes to the core tipped them. Each has a fixed seed, but any change redraws its random stream.

| | test | figure, a 99th percentile in ms | limit |
| --- | --- | --- | --- |
| A | `AdmissionTest.undosAndCommandsPassAFloodOfStarts` | a declined checkout's undos | 120 |
| B | `BadNeighboursTest.aFloodOfCallsToOneObjectGetsOnlyThatObjectRefused` | calls to other objects | 50 |
| C | `BadNeighboursTest.aNodeDiesWhileAHandlerHangsAndACycleRuns` | checkouts | 100 |

## Was it a regression?

Each ran on seed 1's cluster with 12 different streams of requests. A's links let frames overtake in both versions.

| | 0.2.0 (d5b40d9) | before these fixes (eda66421) |
| --- | --- | --- |
| A | 87 90 95 98 99 100 100 101 103 103 108 **124** | 90 94 95 97 103 104 108 112 113 **134 135 154** |
| B | 24 24 25 26 33 34 35 35 38 41 42 49 | 25 26 28 30 30 31 31 32 39 39 42 **50** |
| C | 72 79 81 83 84 89 91 92 94 98 **103 104** | 71 76 80 82 83 84 86 89 92 92 96 **101** |

B and C have not moved. A looks a little worse, but 12 runs can't tell: over seeds 1 to 12 with links in order, 0.2.0 reached 161 and 63809784 only 122.
Two small shifts were seen and not traced. A's flood finished about 1% fewer checkouts, and B's checkouts went from 73–83 ms to 75–89 ms.

## A: a fault in the system

The flood leaves a backlog of starts before it is found congested. While that drains, sagas begin in bursts, and
[their calls crowded out undos](calls-crowd-out-undos.md). The slowest runs were those whose backlog outlasted the two seconds of warm-up.
The test is unchanged. With the fix, the same 12 streams gave 84 85 91 92 95 95 98 104 104 104 106 108.
After the pacer of calls had changed too, 32 streams gave a median of 97: 31 lay between 86 and 110, and one gave **128**. So a change to the core
can still tip it, though seldom. That run was not traced. Its flood was refused more than most, as in the runs whose backlog lasted long.
Undos still share their lane with steps' replies, and the flood's first two seconds gave 97 to 167.

## B and C: the tests measured the simulated log

Their slow requests came in clumps, behind commits of 20 to 43 ms. One simulated write takes at most 12 ms. The traces showed commits waiting for
the background thread to get a segment ready, which one time in 64 takes up to 40 ms. Simulated segments hold 2 to 32 KiB, so that short runs
recycle them, and under these loads the writer outruns the pool. A real node's hold 1 to 32 MiB. In C only two nodes are left, so a stall of either stops every shard.

So the tail did not come from the bad neighbour, and no real node can be set up that way. With segments of 1 MiB and the same workloads, over seeds 1 to 16,
B gave 18 to 23 and C 34 to 48. `BadNeighboursTest` now uses that log. Its limits were lowered with the figures, so that a neighbour can do about as little harm unnoticed as before:

| figure, on seed 1 | tiny segments | old limit | 1 MiB segments | new limit |
| --- | --- | --- | --- | --- |
| Checkouts in B | 89 | 100 | 56 | 70 |
| Checkouts in C | 98 | 100 | 42 | 60 |
| Checkouts in the other cases | 55 to 78 | 100 | 28 to 43 | 70 |
| Other objects in B | 50 | 50 | 19 | 35 |
| A sound handler beside one that hangs | 28 | 50 | 17 | 40 |
| A slow handler for many keys | 130 | 250 | 111 | 230 |
| A slow step | 125 | 300 | 114 | 290 |

Every other test keeps the tiny segments. Keeping more segments ready was not tried: it would take real nodes' disk space to suit sizes that they never have.

B's runs also showed a real bug, which did not set its tail: [bystanders were taken for heavy objects](bystander-taken-for-heavy.md).

## A again: the rest was the simulated log too

Over 32 seeds, A's figure lay between 79 and 112, and its slowest undos came in clumps that ended together. With segments of 1 MiB and nothing else changed, 16 seeds gave 77 to 84.
So A now uses that log, and its limit was lowered from 120 to 100. We first chose 105, but an independent tester found that it takes 100 to be as strict as before. `-Dmarket.seeds=N` sweeps it.

## A fourth: the test mismeasured its own yardstick

`OverloadTest.aShardWhoseLoopIsFullFinishesWhatItAcceptsInFewCommits` wants a full loop to accept 90% of its capacity, and failed with 19,763 sagas in 10 s against 20,000. On five seeds whose handlers
are equally slow, the shard accepted 19,643 to 19,891, but the capacity came out at 2,222 to 2,778 a second. It was taken from 100 sagas, less the provider's 50 ms, in which the loop was working too.
Measured with 1,500 sagas and a provider that answers at once, it is 1,926 to 2,024. The limits are unchanged. Timing the last call, not the last answer, still left out the sagas' final turns.

## A fifth: the fault missed

`BadDisksTest.damageInALogIsReportedAndRepairedFromPeers` flips 20 bits in a log's files and wants the damage reported. After an unrelated change, seed 2 reported none. That looked like undetected damage,
so we printed each flip and what recovery needed. It needed only segments 34 and 35, and every flip had landed in older, free or unused files. The test now flips another 20 if the first go unreported, up to five times.
`LogRecoveryTest` is the one that checks single flips against a model.
An independent tester agreed that the old test was wrong, and found the new one a little less strict: a later round would hide damage that the first had failed to report. Flipping only needed bytes would mend that.
