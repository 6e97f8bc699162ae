# Leasing permits

## The problem

[One shard's leader dealt every permit](pacing-by-modes.md#cluster-wide-limits) of a limited service. Each shard asked for each call, and reported its
arrival and its end: two to three frames a call, so over 50,000 a second at Tidewell's peak. In one simulated sample of 600 hosts, almost nothing finished.
Every call also waited for a round trip and a commit, however far under the limit it was.

It guessed, too, when a request had reached its service, from each action's usual time to answer. That cost 10% to 25% of the rate, and
[still failed](bugs/held-up-requests-pass-the-rate.md) for slow services and long hold-ups. Skald can know only when an attempt begins, so the limit is now on that.

## Options

| option | trouble |
| --- | --- |
| Lease each node a share of the rate | A limit of 5 a second has no share for each of 600 nodes. Not built. |
| Lease slots, each of which allows one call a second | Needs no frames while the load is steady. But a node with a backlog keeps its slots, so fairness and priority need revocation, and a burst repeats every second. Not built. |
| **Lease single-use permits in blocks** | Chosen. Used permits come back to the server, which deals them in turn, evenly, and new calls first. A tiny limit is the case of blocks of one. |

## Why departures can't pass the limit

A permit counts from its grant until a second after its attempt began. Take the last-granted permit of those that depart in any one second: all the others were being counted when it was granted.

- A lease runs from when its node *sent* the report that was answered, on that node's monotonic clock. So no clocks are compared, and a late grant is worthless.
- An answer waits for a commit. So every lease of an old server began before its successor was elected. That one waits a second for them to end, and a second more for their attempts to stop counting. The old design waited 1.15 s, and its permits never expired.
- A silent node is taken to have used all its permits as its lease ran out.
- A permit is taken at a call's mark, and checked again after that commit, as the attempt begins. If it has lapsed, the attempt is not counted, and is made again later.
- A node ignores an answer whose total is below its own. Otherwise a new server could renew permits that the old one had granted late, without having counted them.

## Measured

Simulated, one seed: 600 hosts 3 ms apart, 1,800 shards, and 25,000 calls a second at random times, in `LeasesTest`'s fixture. Work takes no time there, so frames
stand for the server's load. A wait runs from a client's request to the call's departure. Frames are reports and answers together.

| limit | first build (d7e34440): frames a second | median, ms | p99, ms | now: frames a second | median, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| none | | | | 0 | 6.8 | 14 |
| 40,000 | 4,010 | 6.8 | 15 | 4,013 | 6.8 | 15 |
| 30,000 | 8,221 | 9.3 | 208 | 7,741 | 6.9 | 26 |
| 27,000 | 11,723 | 96 | 256 | 9,329 | 36 | 189 |

Under a limit of 20,000, it made 18,669 calls a second with 11,770 frames.

## What was wrong at first

**A backlog's every new call sent a report.** Twelve nodes used 3.8 frames a call. A node that has its place in the line now speaks only when its need doubles, which left 1.3.
Small clusters stay that talkative when they are over the limit, since the bound is on the whole cluster: 4,000 reports a second, beyond renewals.

**Spare permits went to whoever asked first, and asking for them used up a node's turn to speak.** A node that then ran out waited 150 ms for its next turn.
These two changes were tried on 60 nodes, slowed to the reports of 600, at 83% of the limit:

| change | p99, ms |
| --- | --- |
| A node may be three reports ahead of its share, but not for spare permits | 114 |
| That, and no node holds more than 0.9 of an equal share of the spare | 18 |
| The same with 1.1 | 17 |

The factor made no difference, so it is gone.

**Near the limit, calls must wait.** At 93% each node has about one spare permit, so it would have to ask for nearly every call. Few frames, no waits and a full limit
can't all be had. We bound the frames.

## A change of server cost two seconds

An independent tester paused one node for 0.8 s, and calls stopped for 5 s: the lead left and was handed back, and each new server waited out leases of which it knew nothing.
Every wave of a restart would have done the same.

| option | trouble |
| --- | --- |
| The old server sends its books at a planned hand-over | It needs a second rule for failovers, which would still cost 2 s. Not built. |
| Open once every node has reported | One dead node stops all for 2 s, and 600 nodes must answer for a service that three call. Not built. |
| **Log each node's account with its grant** | Chosen. Grants already waited for a commit, so the cost is one small row for each answer, and nothing without a limit. |

The rule: a server counts all that the log says a node may have used, until the node reports or its lease has lapsed. This replaces the wait in the argument above.

- An account has no times of departure, since the next leader has another clock. The last second's departures count as still to come, and the node's first report dates them.
  The new server asks for that report, because a node that waits in line would say nothing for a third of a second.
- What lapsed nodes may have used is an account of its own. Keeping each node's row for another second is unsafe: a late report would overwrite it with smaller totals.
- The first build began with an empty bucket, which the wait used to fill. Under a limit of 5 a second, the first call then waited 220 ms.

Simulated in `LeasesTest`, on six nodes and one seed:

| change of server | longest gap between departures, ms |
| --- | --- |
| Planned, at half the limit | 34 |
| Planned, with a backlog | 296, and 93% of the limit was used over those 5 s |
| Crash, with a backlog | 829 |
