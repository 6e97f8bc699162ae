# Memory budgets

## The problem

Until 0.4.0 nearly every bound was for one shard, with a floor of some megabytes, and allowed one more item beyond it. A turn may make 5 MiB, and the least heap is 288 MiB.
So 24 shards that each kept to their bounds could still fill the heap, and four finds did.

## The rule

Whatever grows with the load is charged to a budget of the whole node (`core.memory`). A holder may take one more item while it holds less than twice what is free.

- **One budget for each use.** With one for all batches, two nodes' leaders could fill it with uncommitted ones, and leave neither's followers room to commit them. Parcels that came early could likewise keep out the one that they wait for.
- **The item's size is not asked.** A turn's is not known beforehand, and whatever was acknowledged must fit in the end. So a budget is passed by one item for each loop, and no longer for each shard.
- **A holder that has waited 200 ms goes first.** Shards are visited in order, and the first few would otherwise take all that is freed.
- **Holdings are rounded down to 16 KiB at most,** so a checkout's small queues never write to what the loops share.

We refused a share for each loop, since a small node may have many, and a smaller share for each shard, since one item is larger than that.

## Every place that holds bytes in proportion to the load

H is the heap, less 24 MiB for each loop and 512 KiB for each replica, but at least a third of it. Without that reserve, 96 shards on four loops filled all the budgets at once, and the least heap with them. C is a replica's checkpoint size: H / 9 / replicas, from 1 to 64 MiB.

| place | bound for one holder | bound for the node |
| --- | --- | --- |
| `Generation`: slabs and index, active and being saved | 2 C and one append, twice | H/4, at their size in the heap, and what leaders had proposed |
| `Rows`, `OpenBatch`: open and sealed batches, and their answers | 2 MiB and a turn, and 2 to 16 MiB of answers, twice | H/24. Parcels that spill are copied, which can double it |
| `BatchFormat.body` | 512 KiB between seal and commit | within the last |
| `LogCache` and the log writer's queue: committed entries | four appends | H/32 |
| The same: uncommitted entries | one batch | only the leaders' H/24 each. To refuse these could keep out the entry that commits them |
| The same: applied entries | 512 KiB | H/32, beyond 32 KiB for each replica |
| `AppendEncoder`: the latest frame | an append, until the next heartbeat | |
| `Log.read`, for replays and followers | 2 MiB and an entry | H/32 |
| `Inbox`: each lane | 8 MiB | H/40 for each lane |
| `Inbox`: overtaking parcels; `Cuts`: held frames | 4 MiB a lane; 4,096 frames, of any size | H/64 |
| `Lookahead` | 64 KiB and a message. It was 32 messages | no more than its lane |
| `Channel.send`: frames | a window and a parcel, for each channel | H/32, for channels with a backlog of over 64 KiB |
| `LoopTransport`: frames for loops | | twice the memory for frames. It was 32 MiB for each loop, checked once a round |
| `Link`: frames for peers, off the heap | | the memory for frames |
| `RequestQueue` | 4 to 32 MiB | H/24, beyond 32 KiB for each queue |
| `SlowTurns`: waiting calls | 1,024 for a handler, of any size | H/32 |
| `SideTurn`: effects | four turns for a handler | H/16, by what the handler last made |
| `Window`, `BodyBudget`: calls in flight | 32 MiB for a window; 8 to 32 MiB for a service | H/12, or H/6 with each shard's first call to each service, beyond each service's part of H/24. Calls whose size was not known may take it to H/4 |
| `WideStages` | what one run of a plan may allocate | H/32 and one stage |
| `StepResults` | what the plan looks at | H/4 for each turn |
| HTTP requests and answers, `Gateway`, `HeldAnswers` | for each loop | H/10 for bodies; 8 to 64 MiB of batches' answers for each loop |
| `Rows`: sagas kept as objects | 8 MiB | H/16 |
| `RowCache` | an equal share | H/10 |
| Resident work | C/4 for each of four kinds | H/9, if the node led all its shards |
| `RecordStreams` | an image and four times as many records, for each kind, for 4 s | H/8. Beyond it, spare room is given up, and the node's leaders keep a sixteenth as much resident |

We first took `RecordStreams` to be bounded by C. Four wide sagas on 48 shards then halted a node with 120 MiB in them, since each stream kept the buffer of its peak.

These still have only a bound for each replica:

| place | bound |
| --- | --- |
| `Output` buffers that are used again | 256 KiB each, and about four for a follower |
| `ReadAhead` and `Prefetcher`: values of up to 16 KiB, on a leader | 1 MiB for each table that is scanned, and 4 MiB, until the next checkpoint |
| `DueQueue`: the next keys of each of a leader's queues | 8,192 keys |
