# Handing over the tail of a log

**The problem.** A log learns of a commit only with its next entry. So a replica that had [lost its store](lost-files.md) could not tell that its last entry had committed. It cleared its log once a peer had every *known* commit.
If the peer that had shared the last write had an old disk, that write was gone. It takes two bad disks, which the promises exclude, but the last copy was there, and we deleted it.

## Options

| option | verdict |
| --- | --- |
| Wait until a peer has the whole log | One lost store would stall a shard for ever whenever the last entry had not committed. |
| The replica keeps its log, and fills its store from a peer | Only leaders send snapshots, and there is no leader until it has joined. |
| It stands for election without a store | Who is left out was in the store. |
| It sends any part of its log that a peer lacks | Modelled first. It needs hints, chunks and a second sender, and adds nothing: some peer has every known commit, or the shard already waits. |
| **It sends the entries after its last known commit, in one message** | Chosen. A leader proposes one batch at a time, so one append holds all that matters. |

Keeping an entry that never committed is also right, so the replica need not know which it has. These are the rules for lost files, with the tail among them:

1. A replica whose store or log is missing, damaged or older than the other is **rebuilding** until it has caught up. Its log says so, even after a restart.
2. A rebuilding replica goes only by peers that are not rebuilding. So does one that starts with an empty disk. A node that finds no log notes that in its folder until all its replicas have caught up, so a restart changes nothing.
3. It clears nothing until it has heard enough from those, and one of them has every entry that it knows to be committed. Until then it reports the end of its log, so that they wait too.
4. It then offers those peers its **tail**, which is its entries after the last known commit, unless one has it. It clears its log once a peer has synced the tail, or all have refused it.
5. It counts an empty peer as heard only if it has lost nothing but its store, and the other peer has all of its log. A replica that has merely missed a split or a move is not held to this, nor to rule 2.

So one such replica heals by itself. Two wait for each other until an operator puts the files back, whether they lost them at once or in turn. So does one beside an empty disk, unless the third
replica provably has everything. No commit is lost, because a replica that is not rebuilding has all that it helped to commit, and nobody gives up a copy until such peers have answered.

An old copy of a whole disk can't tell, and must still be the only bad one. Beside a lost store, rule 3 makes the shard wait if that copy lacks a known commit.
Rule 4 saves the last write, which may have committed too, since a log learns of a commit only with its next entry.

A peer takes a tail only if that makes its log more up to date, as a vote would judge it. Its log is then a prefix of some leader's, with every commit that it had.
The tail's end becomes the bar of both replicas. A member that is left out refuses, and a tail ends before any entry that changes who is out.
Tails are sent only once the cluster writes format 6.

No crash looks like a loss, because the log is written ahead of the store. A replica applies an entry only once it has synced it, logs a snapshot's index before installing it, and clears its log before deleting its store.
Nor does a crash hide a loss. Before a damaged log is cut, `log/end` is made to name the segment that will carry the marks.
It is gated on format 6, since 0.5.0 would drop the message and the sender would wait. It speaks of "a peer" and "all peers", and not of three. With five copies one peer's sync is still enough to keep the entry, but the model has not been run with five.

## What the model changed

The model had kept old disks away from this case. Without that restriction, the rules of 0.5.0 (`TAIL_GIVEN_UP`) give up the last copy of a commit after 60,226 states. The new rules pass 4.6 million. Our first two versions did not:

| version | counterexample |
| --- | --- |
| The tail may hold entries that change who is out | The sender had joined on a peer's proof that the third was out, and handed that peer the third's return. With the proof gone, two rebuilding replicas waited for each other. |
| A peer takes only entries of terms that it has reached | The only peer with the known commits had missed an election, so both refused, and the commit was lost. A peer now moves to the tail's term, unless that is the next group's. |

It also fails if the sender does not raise its bar, if a peer takes a tail that is behind its own log, or if a member that is out takes one.
Larger bounds passed once each, and CI does not run them: three entries beside an old disk (4.5 million states), two restarts and two elections (37 million), and two restarts in a move (41 million).

## What the model could not show

- **A deadlock,** since it checks only safety. With the third replica out, a restarted peer joins on its own proof only if the other's log is no further on. It waited for the sender to clear, which waited for it to join. So a peer takes a tail before it has joined. We found that by reading, and `TailTest` holds it.
- **Unsynced entries.** A report includes them, so a sender that restarted could clear its log on the strength of a tail that was not yet on the peer's disk. That peer now reports itself unsound until it is.

## Seeds and real nodes

With the hand-over planted out, 3 of 395 seeds that had the fault `LOST_STORE_AND_OLD_DISK` failed. On real nodes, `lost-store-beside-old-disk` loses a deposit on 0.5.0, and keeps it on this build, in one run each.

The fault also showed a mistake in the restore drill (seed 620000668, at a7239c80). It copied the disks of nodes that ran on, though the manual says to stop them. A cut-off leader's uncommitted entry was in the copy, and the cluster then dropped it.
The restored cluster took a saga for compensated that the lost one had gone on to charge, and listed nothing. The drill now stops the nodes, after which the best log wins. The same can follow a true stop if that one disk then goes bad, so [such a saga is now listed](#an-independent-testers-review).

## What remains

An old disk must still be the only bad one. The write is lost if the tail has a change of who is out before it, or if the peer that took the tail goes back afterwards.
`restore --from-copy` [reads such a log too](bugs/copy-ignores-log-of-lost-store.md), since 0.7.0.

## Tests that were inverted

| test | replacement |
| --- | --- |
| `UnnoticedOldDisksTest.theLastWriteSurvivesALostStoreBesideAnOldDisk`, an open bug that would have accepted a wait | `LostStoreTest`, whose four cases must serve, with the write |
| The planted bug `rebuilding-trusts-any-peer` named a test that the hand-over now rescues | It names `MissingStoresTest.noWriteIsLostOnceTheStoresAreBack` |

## An independent tester's review

**A saga that ends in a copy's last write.** The restore applies the best log whole, since it can't tell a write that never committed from one whose second disk has gone back. A saga that still runs in the copy is in doubt, and is listed as it ends.
One that *ended* in that write escaped, whether it was compensated there or completed. `UnconfirmedCopyTest` shows both.

| option | verdict |
| --- | --- |
| Drop what only one disk has | Loses an acknowledged write beside an old disk. |
| List the sagas that end after the last known commit | Every cleanly stopped copy would list its last sagas. |
| **The same, unless two disks have that log** | Chosen. After a stop, no single loss takes such a log away. An ended saga has dropped its keys, so the entry has none. |

**The changed tests.**

| test | verdict |
| --- | --- |
| `RestoreDrill` stops the nodes for its copy | The old test was wrong: the manual asks for a stop. A copy of running nodes used to be as good as a kill, but a leader that lives on may now withdraw an entry that two disks hold. The failure that it found was real, though, and is mended above. |
| It takes a backup where two disks may be bad | Right. The manual allows a copy one bad replica in each shard. |
| `RecoveryDrill` repeats its first backup | Right. `skald backup` also starts again when a node stops, and the repeats are bounded. |
| `LostStoreTest` | Stricter than the test that it replaced. |

**`StormTest` beyond CI's seeds.** Of 12,000 runs (seeds 0 to 5,999, both kinds), 12 fail. All miss the 15 s in which the group must be level, and none breaks a promise.

| runs | cause |
| --- | --- |
| 11 | A replica with a 20 ms disk must checkpoint after every entry, and is 900 to 2,100 entries behind. Each is level after 15 to 21 s. That is the pace of the test's disk. |
| 2745, with lost files | Two replicas are rebuilding at once, and the third has restarted without knowing that one's exclusion has committed. They wait for good, as they must with two bad disks. The test can't put back a log that its replica has already replaced. |
