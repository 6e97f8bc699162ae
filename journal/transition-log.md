# The transition log

**This is a design. It is not built.** It replaces the row engine's handling of running work, and keeps Raft, the log, the stores, the directory and the API.

## The problem

A checkout costs about 465 CPU-µs at 20,000 a second, and 67,000 a second on twelve cores allows 120. [The new codec and cheap guards](cheap-guards.md) removed what could be removed
in place. What is left is spread thin. Running sagas, steps' keys, calls, timers and parcels are all rows, so each is keyed, hashed, encoded, compressed, indexed and deleted, about 60 changes a checkout.
Nearly none of them lives to see a checkpoint. An earlier prototype of the happy path, which logged transitions, cost 86 µs.

## The rules

1. **Work is resident or a row, never both.** Resident work is plain objects in the leader's memory, and changes only by small records. The record that spills it to rows, or revives it, holds all of it.
2. **A record has one meaning, and a replay reads no rows.** The leader and a replay call the same method for it, which runs no application code, reads no clock and draws no random number.
3. **A checkpoint is a replay.** It starts from the resident work that the last checkpoint saved, applies the batches since, and saves the changed rows, the journal and what is still resident, in one atomic step.
4. **What must see everything sees rows.** The last batch before a split or a backup's cut spills all resident work.

[The takeover's prototype](takeover-from-a-transition-log.md) is why the first two are as they are.

## What is resident

| work | found by | spills when | as a row today |
| --- | --- | --- | --- |
| A saga, with its input, branches, results and deadline | its number on the shard; its id, for clients | it waits for a signal, stalls, or has been idle for a second | `SAGA`, `SAGA_INPUT`, `SAGA_DETAIL`, `SAGA_TIMER` |
| A call that is new or on its first attempt | its number | an attempt fails, or it has been queued for a second | `CALL` |
| A step's key | its saga's nonce and its branch | it is five seconds old | `STEP_KEY` |
| A channel's numbers, and its unconfirmed parcels | its destination and lane | its receiver has been silent for a second; the numbers stay | `CHANNEL`, `OUTBOX` |
| An incoming channel's mark | its source and lane | only at a split or a cut | `INBOX_MARK` |

The oldest also spills whenever resident work passes its share of `memory`, so there is one list by age and one bound. Spilling is off the checkout's path, and keeps today's tables, so today's code
for listing, counting, sweeping, checking a build and restoring goes on working on rows. Listings add the resident work to their pages.

A message, a signal or a timer for a spilled saga revives it, after its rows have been fetched off the loop. So `SagaMachine` only ever sees resident sagas. A spilled call or key is changed as a row, as today.
The shard counts its spilled keys, and looks for a step's key in the store only while there are any.

All else stays rows, changed by the generic `Put` and `Delete`: schedules, collections, parked events, stalled work, clients' keys, the directory. Children of sagas will be branches of one more kind, and an index is
rows that a turn writes, so neither needs anything new here.

## Records

A batch is a header and then records. A record is its kind, its length, a **journal part** and an **effect part**, either of which may be empty.

| record | journal part | effect |
| --- | --- | --- |
| `Turn` | object, previous entry, sender, handler, message, verdict, result | The object's new state. For a step, its key now points at this message and result. For a keyed call, the client's key. |
| `Started` | id, sender, input | A new resident saga, with its digest, terms and epoch |
| `Launched` | | A stage's branches |
| `Settled` | branch, verdict, result | The branch's state. It also ends the branch's call. |
| `Decided` | the step and the reason | To undo, or to finish |
| `Ended` | outcome | Drops the saga, and writes its outcome's row and its id's |
| `Called`, `Attempted` | | A new call with its key and its saved request; the mark before it leaves |
| `KeyClosed`, `KeyFreed` | | A fence or an undone step; a release |
| `Sent`, `Confirmed`, `Handled` | | A parcel's bytes, once; a receipt; a mark |
| `Spilled`, `Revived` | | The whole of one piece of work |
| `Put`, `Delete` | | Any other row |

Rare changes to a saga, such as a stall, a deferred message or a postponed deadline, get no record of their own: the saga is logged whole, as `Revived` does. That keeps the kinds few, and the common ones small.

**The journal.** A checkpoint joins each batch's journal parts into one block for each retention, which is the `JOURNAL` row. The leader counts those bytes as it writes, so it knows each entry's place at once.
A block that is not saved yet is cut from its batch when it is read. States and parcels never enter the journal, so blanking an entry is still a `Put` of its block, and the log is erased as today.

## Interfaces

```java
/** One method for each kind of record. */
interface Transitions { void started(...); void settled(long saga, int branch, Verdict verdict, Slice result); ... }

final class Resident implements Transitions   // the meaning: resident work, and a sink for changed rows
final class BatchWriter implements Transitions // appends the record, and then calls Resident
final class BatchReader                        // decodes a batch, and calls any Transitions
```

`Resident`'s fields are read by `saga`, `call`, `object` and `channel`, but only its own package can change them. What is not durable, such as a parsed input, waiters, windows and timers' order, hangs beside it and is
rebuilt by a new leader. `Rows` stays for rows, over one flat table for each checkpoint that the leader changes in place. It never unpacks or indexes its own batch.

A leader that loses its term drops `Resident`, since that ran ahead of the commit. Each replica keeps its batches since its last checkpoint, as now. A new leader replays them in slices on its loop, where the migration runs now.
Checkpoints replay on the store's thread, on the leader too. That costs it 3 µs more than saving its own memory would, but needs no pause, and no copy of state that is ahead of the commit.

**The invariant.** After each commit, the simulation replays on another replica and compares with the leader's `Resident` as it was sealed. Replicas' checkpoints at one index are equal byte for byte.

## What it must carry over

- Only entries that this replica's log has synced may be checkpointed. `UpperHalf`, `Lineage.elected`, `channel.Restarts` and cuts' stamps on parcels and receipts stay as they are.
- A batch whose handlers read the time is confirmed by a peer before it is proposed.
- A new request commits before it leaves. `Names`' hashes and `Successor.key` never change.
- `StoppedCopy` replays logs offline, and must then spill.
- The migration rewrites the running rows of formats 1 to 3, so that their readers can leave `saga`, `call`, `object` and `channel` for `legacy`. Old batches stay readable, as `Put` and `Delete`.

## The budget

| CPU-µs a checkout | at 20,000 a second now | budget at 67,000 | how |
| --- | --- | --- | --- |
| Sockets and wake-ups | 138 | 38 | Fuller writes at the higher rate; busy rounds 0.3 ms apart; receipts ride on parcels |
| Netty and HTTP | 68 | 14 | Parse common requests from bytes, write prebuilt heads, and hand all else to Netty |
| Gateway, peers, Raft, scheduler, loops | 56 | 12 | One reused buffer for each destination; visit only what has work |
| Sagas, turns, calls, channels, journals | 60 | 22 | Resident work |
| Values, JSON and the digest | 22 | 5 | Encode into the batch; parse a request once |
| Rows | 40 | 4 | One flat table; no compression on the loop |
| Three replays | | 10 | Measured at 3.0 to 3.6 each |
| Stores and the log | 62 | 14 | See below |
| The JVM and the rest | 19 | 1 | |
| **All** | **465** | **120** | |

The middle column is a profile's shares of that total, grouped by package. The budget is an estimate with no slack.

**Reads of the store are a risk of their own.** They take 32 µs now, which is more than the budget for all rows and stores. Each checkout looks up a saga id that is new, an order that is new, and objects that have left the small row cache.
Only expiring rows have a filter in memory. So the engine needs one for ids and objects too, which survives a restart, and an object cache sized by `memory`. Used ids grow for ever, so they should get a
column family of their own, or every compaction of objects rewrites them.

## Order of work

Each step leaves the simulation passing, so there is never a second engine.

1. The batch's format, `Transitions`, `Resident`, the replay and its invariant, with only `Put` and `Delete`. Checkpoints and takeovers go through the replay. The flat table replaces `Generation`'s index on the leader.
2. Then side by side, each moving one kind of work to records, with its spilling and its planted bugs: channels; turns, steps' keys and the journal; sagas; calls.
3. Beside those, and outside the core: filters and the object cache, and HTTP.
4. Flat rounds. Then follow the profile. Let followers take the leader's checkpoint files only if the budget needs the 7 µs of their replays and their share of the stores.

## Rejected

| option | why |
| --- | --- |
| Tuning the row engine | With its codec, its guards and followers' checkpoints all cut out, it still stopped at 40,000 a second. |
| Running work as a write-back cache of rows | A replay then reads the store, for up to 27 s. |
| Followers that apply every record | It puts 3 µs a copy on the loops, to save 0.3 s once. |
| Logging inputs, and running handlers on every replica | Handlers would have to be deterministic. |
| Keeping whole batches as the journal | States and parcels would be kept for a day, and could not be erased by owner. |
| A binary codec for values | [It would gain about 1 µs](stored-values.md#json-or-binary). |
