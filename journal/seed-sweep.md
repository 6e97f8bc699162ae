# Sweeping seeds

Most of the core was rewritten for 0.2.0, and each piece had met only a few thousand seeds. These sweeps ran fresh seeds on the whole.
They ran on one busy machine, at 104 to 130 ms of CPU for each seed. [The final check](final-check.md) covers later commits.

| commit | first seed | seeds | failed |
| --- | --- | --- | --- |
| e4698611 | 7,000,000 | 8,000 | none |
| bfbd38af | 7,008,000 | 40,000 | none |
| 1d5acfc3 | 7,100,000 | 73,980 | 7143757 |
| 390e0175, which mends that | 7,200,000 | 48,494 | none |
| 33b7a89f | 8,000,000 | 100,000 | none |
| 1cf9d293 | 31,000,000 | 100,000 | 31024707 and 31064298 |

## Two failures that are not mended

Both replay on 1cf9d293 with `Simulate --replay`. They were mended after the release: see [the stuck read](bugs/stuck-read-ahead.md) and [the audit](bugs/audit-before-redelivery.md).

- **31064298** fails `EVERYTHING_ENDS`, with cold reads, slow disks, and a death followed by a restart. Both shards have leaders, but one leader
  keeps 4,685 bytes in its inbox and applies nothing more. This looks like a real stall. The unconfirmed guess is a prefetch that never completes,
  since the inbox waits for the one at its head.
- **31024707** fails `NOTHING_LEFT_BEHIND`, with a parked queue left. The audit ran just after the harness retried that queue, so the fault may
  be the harness's. That is not confirmed.

## A shard's parcel to itself was not sent again

Seed 7143757 failed `EVERYTHING_ENDS`: a shard that had just been split off kept 551 bytes in its outbox. A log of every parcel and receipt showed why.
Its first parcel to itself had to follow one of its parent's, so its inbox dropped it and asked for it again. The sender ignores such a request for 50 ms
after it has resent, and the inbox asks only once for each drop. A channel to another shard recovers by its time-out. In 0.2.0's rewrite, a channel
to the shard itself had lost that time-out, so the parcel waited for further traffic or a new leader. Nothing was lost, but the work stood still.

By the code, a full inbox drops a shard's own parcels in the same way. So the time-out is back, which covers every reason for a drop, and the
exchange of receipts is unchanged. Only the case of the split has a test. Its first version passed without the fix, and failed as it should once
it let 30 s pass after the split and looked before the final audit. The likely reason is that a leader moved, and a new leader sends everything afresh.

## Planted bugs

On bfbd38af, all 51 patches applied and were caught: 39 by the test that they name, and 12 by a seed below 200. Without a patch, those tests
and seeds 1 to 300 passed. The 52nd, `own-parcel-not-resent`, came with the fix above, and its test catches it.

Eight patches were later refreshed or renamed as the code under them was reworded. All 52 apply to 1cf9d293, but they were not run again.

## Sweeps for 0.3.0

These ran on crowded cores, at 200 to 230 ms of CPU for each seed.

| commit | first seed | seeds | failed |
| --- | --- | --- | --- |
| f431b2ce | 42,000,000 | 8,835 | none |
| 6f556397 | 42,100,000 | 17,913 | 42101537 and 42114674 |

- **41001202,** from an earlier sweep on e7606a63, was [a wait that a fast clock stretched](bugs/fast-clock-stretches-retry-after.md). It is mended.
- **42101537** was [a split that never ended](bugs/lone-node-split-never-ends.md). It is mended.
- **42114674** fails `STEPS_APPLY_ONCE` after its restore, and [is mended](bugs/restore-misses-replaced-secret.md). Its only whole backup was taken 0.37 s after the founding, while two shards still had secrets of format 2.
  The cut of a later backup, which then failed, replaced them. A purchase after that was repeated on the restored cluster under the older secret, and so under another key.
  The seed showed that a new cluster's first moments count as 0.2.0 does, and that a backup need not succeed to replace a secret.
  The audit is right, and is unchanged.

Seeds 31064298 and 31024707 pass with the fix of 6f556397, though they are no longer the same runs.

## Sweeps for 0.4.0

These ran on crowded cores, at 144 to 258 ms of CPU for each seed. Three sweeps that were stopped early are not counted.

| commit | first seeds | seeds | failed |
| --- | --- | --- | --- |
| bd39e769 | 440,400,000 | 3,535 | 1 |
| c83437e0 | 440,600,000 | 2,408 | none |
| bb76d2ba | 440,800,000, 445,000,000, 445,200,000 and 446,000,000 | 63,607 | 15 |
| 50d73dfd | 441,000,000, 445,400,000 and 446,200,000 | 36,174 | 4 |
| f20920c0 | 445,600,000, 446,400,000 and 446,600,000 | 53,515 | 7 |
| cceb426d, which has every fix | 447,200,000 | 44,286 | none |

The goal was 100,000 on the final code, and time ran out. Three of the six causes showed only once or twice in 159,239 seeds, so the last sweep could have missed others as rare.

| seeds | for example | whose mistake | cause |
| --- | --- | --- | --- |
| 2 | 445400490 | Skald's | [A filling dropped an ended saga from its indexes](bugs/refill-drops-ended-saga.md). |
| 6 | 446209626 | Skald's | The directory's own shard moved to and fro for ever. Each of its moves begins a new plan, which forgot a destination that included a spare. |
| 12 | 440403035 | The audit's | [It took a former leader's permit for a leak](bugs/audit-before-attempt-ends.md). |
| 5 | 446004842 | The audit's | It freed the quarantines before its last waits, in which a replica that had seen a hang could come to lead. It now waits first. |
| 1 | 446215710 | The audit's | It looked up an index 14 ms after another load's audit had ended a saga. It now lets the entries arrive. |
| 1 | 445402848 | The simulated operator's | It retried only a shard's first 100 stalled items, and the quarantine that they waited for came after them. It now reads 1,000. |

Each of the 27 passes on its own commit with the fixes put ahead of its classes. For the six moves, that was a small fix which we then dropped, since
[a wider one](bugs/rebalancing-empties-a-node.md) had the same rule. `RebalancerTest` has their case, which failed before either and passes with each.
We first blamed the evening out of event loops, which was new. A print of each planned change showed that it took no part.

### A seed could not be made much cheaper

The profile is flat. No method has 2% of the samples, the nodes' loops have 73%, and the audit of the disks has 7%.
Huge pages, compact headers and a fixed heap gave 317 ms a seed against 323, over the first 800 seeds of a starved JVM. Nothing was changed.

## Sweeps for 0.5.0

At ffcf624c, 100,000 seeds from 460,000,000 took 262 ms of CPU each, and two failed. Both replay at 5544ea31. Neither showed lost data or a wrong answer, and we had no time to trace either. We don't know whether 0.4.0 has them.

| seed | what its trace shows |
| --- | --- |
| 460073365 | A shard never gets a leader. One replica's log was damaged at 2.4 s, and a second's store at 4.7 s, just after the other two had lost power. At the end that second one waits for a sound peer, and the other two are a few entries short of catching up. It may be [the known wait](bugs/two-sound-replicas-wait.md). |
| 460078946 | After the faults, a read of the feed gets no answer for 5 s. Its leader falls silent for 1.9 s as the read comes, and loses the shard. Our guess is that the simulated disk's cold reads hold its loop. |

Both guesses were wrong: see [the first](bugs/relocated-entries-lost-unnoticed.md) and [the second](bugs/page-holds-its-loop.md).

Earlier, at d099e6d5, 15,000 seeds from 450,000,000 had passed.

## The sweep after the rules

At cc8b7c2e, 2 of the 20,000 seeds from 700000000 failed. A seed took 331 ms of CPU. Both are [mended](#what-those-two-were).

| seed | verdict | what its trace shows |
| --- | --- | --- |
| 700011192 | `SAGAS_ARE_ATOMIC`: a checkout never started, yet was charged | A paused node held its start, whose client got 503. The node resumed 1.3 s before the audit, which read 404, and the start took effect 0.5 s after that read. A 503 allows that, and the card was declined. So we think that the audit began too soon. It should wait until no node holds a request. |
| 700002310 | `EVERYTHING_ENDS`: no backup succeeds | The restore drill copied the disks once a second, crashing every node each time, and the copy was refused for too few sound replicas of one shard. A refusal is safe. We have not traced whether the drill left that shard no time to recover. |

### What those two were

Both replay at cc8b7c2e, and pass there with these mends. Each trace is unchanged up to the moment at which its mend acts.

- **700011192 was the audit's mistake,** as we had guessed. The resumed node held the start until the shard had a leader again, and the simulation asked only clients and leaders whether work was left.
  It now also waits until each node has answered every request that it was given, which is stricter: a request that a node never answers fails the seed.
- **700002310 was Skald's.** Two nodes had skipped a split, by taking the lower half's snapshot. Each then waited 3 s for its own lower half to copy the upper half's rows, which that would never do.
  The wait began again at each start, so the drill's restarts kept the upper half without a majority for ever. One restart would have cost it 3 s.
  A replica now tells its node when its store is past a split, and the upper half then asks its peers at once. `SplitTest` has the case. We had suspected the drill, which is unchanged.

## The last sweeps for 0.6.0

Over 30,000 fresh seeds ran on main as it changed, from 7,700,000,000, 7,800,000,000 and 7,100,000. Five failed, and one more had failed earlier.

| seeds | whose mistake | cause |
| --- | --- | --- |
| 1404760199087 | Skald's | [A fast clock that had been set left its ceiling behind](bugs/set-clock-leaves-its-ceiling.md). |
| 7700001626, 7700004163 | Skald's | [The feed from a past time missed an outcome](bugs/feed-from-time-misses-outcome.md). |
| 7800001109, 7101827 | Skald's | [One refused arming spoilt a backup](bugs/refused-arming-spoils-backup.md). |
| 7101863 | The audit's | It gave replicas a minute to be all at rest together. After an outage and with no more load, a few of 100 shards saved a service's pace every 2 to 6 s: first as they awaited its clients, and then as its rate fell. That ended by itself after 62 s. |

Each of the last five but 7101827 was replayed on its own commit with its mend, and passed. That one has the same refusals in its trace.

The audit now allows a second minute, but only if a saved pace has changed in the last half of the first. We did not stop idle shards from saving a falling rate, since the next leader would then inherit a busier hour's.
A later review narrowed that to the shards whose own pace has changed.

The sweep from 7,700,000,000 ended at 44,000 seeds, and only the two above had failed. The aim was 100,000 on the last build. The machine's other work left no room for that.
