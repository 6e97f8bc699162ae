# The replication library

[Our own Raft](own-raft.md) has since replaced the library chosen here.

Every shard is a Raft group, a node has dozens of them, and a checkout waits for several commits in a row. So the
library had to share one write-ahead log and one event loop among groups, and run in a seeded one-thread simulation.

We chose **MicroRaft 0.9**. It alone can be simulated, and at 96 groups it committed 56,000 to 64,000 entries a second,
against about 8,000 for SOFAJRaft and 4,000 to 5,000 for Ratis. It has one maintainer, and we found an election deadlock
in it, so the version is pinned and only two classes touch it. The fallback is SOFAJRaft on the same log, at two to three
times the latency and without simulation.

## How the libraries were compared

Ratis 3.3.0, SOFAJRaft 1.4.1 and MicroRaft 0.9, on JDK 25 with G1. One 32-core AMD EPYC virtual machine, with ext4 on one virtual disk. Three processes on 4 cores each, over loopback. Entries are 4 KB, state machines are empty, leaders are spread evenly and load is generated in the leader. Warm-up is 8–45 s and each measurement 3–4 s. Other benchmarks shared the machine, so p99 is noisy. Cells give the range of two runs and the worse p99; Ratis Netty ran once. Sources are in [replication-spike/](replication-spike/), which is outside the build.

- **Floor:** a bare append to two followers over Netty and the shared WAL, with no election.
- **MicroRaft blocking:** a thread per group waits for the WAL. **Gated:** all groups share one event loop, and messages wait for the WAL instead.
- **JRaft:** Bolt transport, shared timers, checksums and `syncMeta` on; with its own RocksDB store, or with our WAL.
- **Ratis:** no appender wait, no commit-index entries, smaller buffers. Untuned, it reached 2,500 commits/s against 3,600–3,900 (12 groups, 1 in flight). Smaller thread pools did not help.

The spike's WAL has no recovery or read path and its codec is minimal, so a real integration will cost somewhat more.

## What the comparison measured

**Disk**, 4 KB write + fdatasync. Zeroing the file first gives 1.4–2 times the rate.

| Files | Appending: syncs/s | p50 / p99 ms | Zeroed first: syncs/s | p50 / p99 ms |
|---|---|---|---|---|
| 1 | 2,000–2,700 | 0.36–0.47 / 1.0 | 3,800–4,100 | 0.22–0.24 / 0.5 |
| 8 | 7,900–8,100 | 0.92–0.94 / 2.5 | 14,900–15,500 | 0.49–0.50 / 1.2 |
| 48 | 15,400–16,300 | 2.8–2.9 / 7.0 | 22,500–27,500 | 1.6–2.0 / 3.8 |

**Commits.** Latency is in ms. "Lone" is one entry in flight in the whole cluster; "in flight" is per group. CPU is µs per commit over all three processes, without JIT compilation.

| | Groups | Lone p50 / p99 | 1 in flight: k/s | p50 / p99 | CPU | 2 in flight: k/s | p50 / p99 | CPU | CPU at 2k/s |
|---|---|---|---|---|---|---|---|---|---|
| Floor | 12 | 0.52–0.53 / 2.0 | 17–21 | 0.5–0.7 / 1.4 | 87–96 | 36–41 | 0.6 / 3.2 | 48–51 | 506–556 |
| MicroRaft gated | 12 | 0.52–0.53 / 1.0 | 14–18 | 0.6–0.7 / 4.4 | 127–129 | 18–21 | 1.1–1.2 / 3.6 | 90–97 | 553–625 |
| MicroRaft blocking | 12 | 0.75–0.81 / 4.1 | 12–13 | 0.9 / 5.2 | 288–317 | 14–16 | 1.5–1.6 / 6.9 | 245–248 | 970–1127 |
| JRaft shared WAL | 12 | 1.11–1.41 / 2.7 | 7.8–9.7 | 1.1–1.5 / 4.2 | 805–1019 | 12–16 | 1.5–1.9 / 3.7 | 540–696 | 1471–1520 |
| JRaft RocksDB | 12 | 1.46–1.89 / 2.6 | 3.5–3.9 | 2.8–3.0 / 13 | 1431–1789 | 6.0–7.0 | 3.1–4.0 / 9.4 | 1092–1117 | 1711–2011 |
| Ratis gRPC | 12 | 1.74–1.80 / 7.4 | 3.6–3.9 | 2.3–2.7 / 15 | 1875–2351 | 4.4–4.7 | 4.1–4.5 / 19 | 1551–2075 | 2325–2682 |
| Ratis Netty | 12 | 1.37 / 2.7 | 3.5 | 3.3 / 7.5 | 1580 | 4.7 | 5.0 / 11 | 1244 | 1907 |
| Floor | 96 | 0.48–0.60 / 2.0 | 65–92 | 1.0–1.2 / 4.4 | 25–36 | 106–117 | 1.6–1.8 / 4.2 | 20–23 | 546–590 |
| MicroRaft gated | 96 | 0.59–0.61 / 1.0 | 56–64 | 1.2–1.4 / 5.8 | 45–56 | 46–88 | 2.0–2.9 / 25 | 37–39 | 770–797 |
| MicroRaft blocking | 96 | 0.67–0.80 / 1.3 | 25–28 | 3.3–3.7 / 7.6 | 228–260 | 34–44 | 4.2–5.0 / 15 | 146–196 | 1088–1288 |
| JRaft shared WAL | 96 | 1.41–1.50 / 2.6 | 8.1–8.3 | 9.3–11 / 38 | 883–1121 | 14–15 | 9.1–11 / 65 | 554–621 | 1880–2143 |
| JRaft RocksDB | 96 | 1.73–2.01 / 2.9 | 3.9–4.1 | 23–25 / 43 | 2144–2447 | 5.0–8.2 | 21–37 / 65 | 1248–1777 | 2357–2907 |
| Ratis gRPC | 96 | 1.87–1.93 / 4.6 | 3.9–5.3 | 16–22 / 104 | 2069–2604 | 4.3–5.4 | 31–40 / 133 | 2011–2398 | 2788–2950 |
| Ratis Netty (bad run) | 96 | 1.74 / 2.6 | 3.1 | 27 / 56 | 1564 | 4.3 | 40 / 125 | 1315 | 2586 |

In the bad run, leaders never balanced and 7–14% of proposals failed, and one of 32 groups had not resumed about 5 s after the kill. Ratis's `NettyRpcService` also blocks its event loop during each follower's sync. At 2,000 commits/s, the last column, MicroRaft's CPU advantage is only 2.4–5 times, because there is little to batch.

**Idle cost per process, and `kill -9` to commits resuming** under light load. Timeouts start at 1 s; heartbeats are 250 ms (MicroRaft), 333 ms (JRaft) and 500 ms (Ratis). RSS after load mostly shows heap growth under a 6 GB cap.

| 12 groups; 96 groups | Idle CPU, % of a core | Threads | RSS at start, MB | RSS after load, GB | Kill to median group, s | Kill to last group, s |
|---|---|---|---|---|---|---|
| Floor | 0.0–0.1; 0.0 | 24; 24 | 95; 95 | 1.1; 1.3 | – | – |
| MicroRaft gated | 0.5–0.6; 1.2–1.5 | 24; 24 | 106; 121 | 1.1; 2.1 | 1.0–1.1; 1.1–1.2 | 1.0–1.1; 1.2 |
| MicroRaft blocking | 1.8–2.1; 8.4–8.7 | 36; 120 | 109; 141 | 1.0; 1.9 | 1.2–1.5; 1.1 | 1.2–1.5; 1.2–1.3 |
| JRaft shared WAL | 4.6–5.4; 17–23 | 245; 1266 | 287; 448 | 1.6; 3.0 | 1.2–1.8; 1.4–1.6 | 1.8–2.9; 2.1–2.5 |
| JRaft RocksDB | 3.8–5.7; 20–28 | 249; 1335 | 670; 3622 | 2.6; 5.4 | 1.7–1.8; 1.5–1.7 | 1.8; 2.4 |
| Ratis gRPC | 5.5–6.2; 19–21 | 190; 932 | 203; 393 | 1.3; 2.5 | 1.8–2.0; 2.5–2.7 | 1.9–2.3; 3.6–3.9 |
| Ratis Netty | 1.8; 14 | 114; 625 | 213; 458 | 1.2; 1.6 | 2.0; 2.2 | 2.2; 3.1 |

**All really sync.** With 50 ms added to every sync on any two nodes we tried (both followers, or the leader and one), commits took 53–61 ms. With all three slowed they took 54–64 ms, so the leader writes in parallel. With only the leader slowed, JRaft took 7 ms and the others 52–56 ms.

**A follower restarted on an empty disk**, under the same leader and load. Groups that caught up within 10 s: JRaft 4/4, Ratis Netty 4/4, Ratis gRPC 0/4 (also after 22 s), MicroRaft 0/4 (4/4 if a snapshot fell due meanwhile). Under a new leader, all caught up.

**MicroRaft in simulation:** 10,000 seeds a row, with lost, repeated and late messages, partitions, and power cuts that drop unsynced writes. Two separate runs gave the same trace hash. Membership changes and reads were not simulated.

| Setup | Seeds that diverged | Seeds left stuck |
|---|---|---|
| Gated | 0 | 3 |
| Gated, with the pre-vote workaround | 0 | 0 |
| Leader does not hold acknowledgements (control) | 3,699 | 3 |
| Old or empty disk, no guard | 4,829 | 2 |
| Old or empty disk, guard | 0 | 321 |
| Old or empty disk, guard and workaround | 0 | 0 |

## What their sources say

| | MicroRaft | SOFAJRaft | Ratis |
|---|---|---|---|
| 1. Shared WAL | Yes: `RaftStore` | Yes: `LogStorage`, blocking a thread per group | No: `ServerState` builds a `SegmentedRaftLog` per group |
| 2. Simulation | Yes: `Transport`, `RaftNodeExecutor`, `Clock`, `Random` | No: four Disruptor threads per group, static clock | No: threads that sleep (`FollowerState`), static clock |
| 3. Bar an old disk from voting | Not built in; a transport filter works | Not built in; would need wrapped vote RPCs | Empty logs only (`LeaderElection.nonEmptyLog`) |
| 3. Follower's log shrinks | `AppendEntriesFailureResponseHandler` won't go below matchIndex | `Replicator` rewinds | `FollowerInfoImpl` keeps the old matchIndex; stuck on gRPC |
| 4. Large snapshots | Not as shipped: chunks stay in heap | Files: `LocalSnapshotCopier` | Files: `FileChunkReader`; or our own transfer |
| 5. Learners, membership, transfer, pre-vote, check-quorum, linearizable reads | All; one member at a time | All; joint consensus | All; joint consensus; linearizable reads are opt-in |
| 6. Pipelining; parallel leader write | No, one request per follower; yes (`FlushTask`) | Yes; yes | gRPC only (`GrpcLogAppender`); yes |
| 7. Merged or quiet heartbeats | No, but our transport can batch them | No | No |
| 8. TLS | Ours to add | Through Bolt's settings | gRPC only (`GrpcTlsConfig`) |
| Log in heap | All of it since the last snapshot (`RaftLog`) | Until synced and applied | A bounded segment cache |
| Releases | Mar 2024, May 2025, then 0.9 (date not found) | Aug 2024, Jul 2025, Jun 2026 | Jun and Nov 2025, Apr 2026, 3.3.0 after mid-July 2026 |
| Commits in the last year of history we had | 6, by 3 people (to Jun 2025) | 26, by 12 | 154, by 28 |
| Users | None named; derived from Hazelcast's CP subsystem | Nacos, Seata | Ozone, IoTDB, ArcadeDB |
| Dependencies | 0.2 MB and slf4j | 23 jars, 76 MB: RocksDB, Netty 4.1.42, Bolt, Hessian (3.5.5 fixes CVE-2024-46983) | 11 jars, 21 MB; gRPC and Netty are shaded |
| Safety notes | 0.8 accepted acknowledgements from earlier terms; 0.9 doesn't | `syncMeta` is off by default, so votes aren't synced. PR 1109 (read index after restart) was open | RATIS-2605 (wrong matchIndex) is fixed in 3.3.0. RATIS-2523 resembles our stuck follower |

Our issue search covered a partial, older copy of the trackers, and found no open MicroRaft safety bug.

**On paper only.** Aeron Cluster runs one log per cluster, each with its own consensus module, which suits a few shards rather than 100 a node. BookKeeper has a shared journal and fencing, but needs a metadata service such as ZooKeeper and leaves elections and standbys to us. jgroups-raft needs a protocol stack per group, has fsync off by default and has one active maintainer.

## How much of MicroRaft we use

The first plan was to run the whole library on a fast clock and correct it from outside: drop its empty appends, cut its
requests down to a size in bytes, reset its record of a follower, and answer its snapshot requests from our disk log.
Reading its source against that plan showed that nearly every append would be rewritten, and that the disk path needed a
sender of our own anyway. That plan was never built, so it has no numbers.

Instead MicroRaft decides what is safe: terms, pre-votes, votes, log matching and the commit index. We decide when and
what to send. `Consensus` drops its timers and never answers its flow-control numbers, so it sends no appends itself.
The cost is that we depend on internals (`RaftNodeImpl`), and own the pacing code in `Feed` and `ElectionTimer`.

| In MicroRaft 0.9 | What we do | Test |
|---|---|---|
| A refused pre-vote's term is ignored, so elections can deadlock | Refusals carry the voter's real term, and we adopt it | `ElectionTest.theLongestLogWins…` |
| Its store must block until synced | Replies and votes wait in `SyncGate`; an acknowledgement counts only as far as the leader has synced | `CommitTest.waitsFor…`, `aVoteWaits…` |
| A lone member commits before syncing | Applying waits for the sync | `CommitTest.aLoneMember…` |
| An old or empty disk loses commits | [The restart guard](restart-guard.md) | `RestartTest` |
| A follower whose log shrank is never refilled | A rejection carries a hint, and replies from before a rewind are ignored | `CatchUpTest.refills…`, `anAcknowledgement…` |
| A follower's place is found one entry per round trip | The same hint: its last index, or its commit index on a conflict | `CatchUpTest.aNewLeader…` |
| An empty append follows each commit | The commit index rides on the next entry or heartbeat: four frames an entry | `CommitTest.anEntryCosts…` |
| Payloads are resent on a timer | Only heartbeats are; at most four appends are unanswered | `CommitTest.sendsAPaused…` |
| Limits count entries, and snapshots live in the heap | It holds no payloads. We keep 2 MB, then read the disk, then send checkpoint files | `CatchUpTest` |
| Timers are whole seconds with 100 ms of noise, and a candidate retries without a pre-vote | Replicas stand in turns, and back off | `ElectionTest` |
| The state machine's exceptions are swallowed | Entries are applied outside it | `CommitTest.theOwners…` |

One more hazard comes from reading the source, and was not reproduced. Its compaction keeps a tenth of its interval
without checking where the log starts, so soon after a restart it can claim entries that it doesn't have. Only its sender
would read them, and we don't use that.

## What the simulation of one group showed

`StormTest` runs three replicas for 40 virtual seconds under lost, repeated and late frames, cuts, pauses, power cuts,
full and stuck disks, failing snapshot transfers, and old or empty disks one at a time. It checks that all apply the same
entries, that a majority synced each first, that a term has one leader, and that the group recovers afterwards. Its log
and store are fakes in memory.

| Setup | Seeds | Broke a promise | Did not recover in 20 s |
|---|---|---|---|
| As built (58 million entries, 117,000 snapshots installed) | 30,000 | 0 | 0 |
| Replies don't wait for the sync | 2,000 | 1,961 | 0 |
| Acknowledgements count before the leader's sync | 2,000 | 1,966 | 0 |
| A refused pre-vote's term is ignored | 2,000 | 0 | 3 |

It found one fault in the first version (seed 937 of 1,000). A follower that was catching up and kept filling its memory
took one batch per heartbeat, because the leader learned only then that it had room again. Now it says so at once.

Virtual milliseconds until a new leader can propose, median and worst of 1,000 seeds:

| Event | 0.1 ms links, 0.3–0.6 ms syncs | 10 ms links, 20–40 ms syncs |
|---|---|---|
| The leader dies silently | 810 / 821 | 990 / 1,065 |
| The leader can send but not hear | 862 / 919 | 1,080 / 1,162 |
| The leader dies and its connections close | 122 / 132 | 340 / 375 |
| The leader steps down | 12 / 22 | 223 / 268 |
| Hand-over | 2 / 3 | 195 / 238 |

A leader that steps down tells its followers. Otherwise one that can't hear would cost two time-outs in a row, its own
and then theirs. A leader with a late sync yields after one second only if a follower is ahead of it, and otherwise after
five: when every disk stalls at once, an election only adds to the delay.

A follower 120 MB behind caught up from the leader's disk in 1.8 virtual seconds over the slower setup, and in 2.9 with
50 ms links. The fake disk and links have no limit on bandwidth, so this shows only that the window is wide enough.
