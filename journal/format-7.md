# Format 7, and ending the roll from 0.5.0

0.7.0 writes formats 6 and 7, and reads all seven. It follows [the policy of one release back](one-release-back.md), so data of 0.5.0 now opens at a stop.

## What 0.6.0 stored

The release itself, at d11b6d86, wrote the new test data: one node's folder, a gallery, and a depot. Each of the last two has three killed nodes' disks, a backup in a folder and one in a bucket.
The depot also has a continuous archive whose base is of the empty cluster, so that all its work is replayed. It gained a read under way, a Kafka record's key and an ordered index with totals, which format 6 added.

The depot's writer hung at first. It set a failing schedule again, which 0.5.0 stored as a list of changes and 0.6.0 holds back. That step is gone from the writer, and 0.5.0's data still has it.

## Its encodings for speed

A journal block of 4 KB or more is stored as its expiry, a tag and the whole block in LZ4, so that [only the leader compresses it](events-by-the-batch.md). Readers go by the tag.

## What went

About 40 gates on format 6, the held cut, the probes of the grid, and the request by which 0.5.0 recalled a webhook's event. `RecordLinks.scan` stays, since it finds the Kafka keys that format 5 stored.

`MissingDeclarations` keeps a list that nothing now reads. It is a file that one release's build writes and another's command reads.

## Tests that wrote format 5

| was | is |
| --- | --- |
| `KafkaKeysTest.aRecordOfFormatFiveIsStillKnown` | `RecordLinksTest` plants the same rows. |
| `AddedResultTest.anUndoStallsIfFormat5StoredItsActionsOutcome` | `aNullThatFormat5KeptIsNoResult` reads those bytes. |
| `RowsTest` appended rows in format 5 | It puts them, as that format did. |
| `SuspendedStartTest` ran two cases in format 5, which had no gaps to make up for a wrong entry | They run with gaps, so they are less sharp. |
| `MassSchedulesTest.aNewLeaderKnowsWhatTheLastPutOff` in format 5 | Deleted. The depot of 0.5.0 has a schedule that was put off. |
| Five tests that a feature waits for format 6 | Deleted with the gates. |
| Fifteen checks that rolled from 0.5.0 | They roll from 0.6.0. `old-node-ignores-same-course` lost its first half, and is `node-lost-in-mid-roll`. |
| `old-recipes-outlive-roll`, `derived-component-blocks-undo`, `second-roll-refuses-payments` | They keep 0.5.0's data, and take a stop. |

The simulation had left out ordered indexes, feeds from a time, suspensions and lost stores until a roll ended. They now run during it.
It also counted every tagged field as too early in a roll, so each field now names its format.

`BulkWorkTest.schedulesFireWhileEventsKeepAWindowFull` required that at most 8,000 of its 9,000 events be done after four seconds, to show that the window stayed full. With other draws 8,099 were.
It now stops early if the events are about to run out, and asks for as many schedules in that shorter time.
