# Resident calls, and a short path for one request

## The problem

A charge that succeeded at once was added to a sorted queue of rows, moved to another for its mark, and deleted, and each of those rewrote its service's totals.
Its attempt then went through the stages, locks and queues that an action's own code needs, and entered the guard around application code four times.

## The rules

A call is resident while it is new or on its first attempt. It becomes a row when an attempt fails, when it is held back or has waited a second, when resident calls pass their bound, before a split,
and when a new leader finds it. So retrying, listing, resolving and pacing a backlog only ever see rows.

[The design](transition-log.md) had one record for a new call and one for its mark. Both nearly always fall in one batch, so there is one record with the whole call, written at the seal, and one for its end.
It has the row's encoding. A `Slot` says where a call is, and follows it when it spills, so an attempt under way does not notice.

An `HttpAction` has `HttpAttempt`, which enters the guard twice: to build the request, and to read the answer and encode the result. All else has `CodeAttempt`.

## What each change gained

One thread drives `Calls` with Tidewell's charge: four calls a round, a seal every fourth round, 2% declined, a port that does nothing, and a node's limits on inlining.
It includes the key's SHA-256, both JSON passes and the seal. The figures are three alternating runs' medians, on a crowded machine. The last three steps are each within its noise.

| build | CPU-µs a call | bytes allocated | bytes logged, uncompressed |
| --- | --- | --- | --- |
| Rows | 6.4, 6.8, 5.8 | 6,817 | 309 |
| Resident calls | 4.3, 4.2, 3.6 | 5,716 | 277 |
| `HttpAttempt` | 3.4, 3.0, 3.2 | 4,092 | 277 |
| Rounds skip services with nothing to try, and read the clock once | 2.8, 2.8, 3.1 | 4,050 | 277 |
| A saved request leaves out its call's key and body | 2.7, 2.4, 2.1 | 3,798 | 191 |
| Answers' constructors are called directly; empty fields are left out | 2.2, 2.5, 1.7 | 3,566 | 180 |

**That loop flatters.** Three real nodes of one core each, at 3,000 checkouts a second, spent about 35 µs on a call, of 860 on a checkout. That was before the last step, with little to batch and cold caches.
It also ranked things otherwise. Jackson adapts a method handle anew for each record that it makes, which was 7% of the loop and 4.5 of those 35 µs.

Two costs were accidents. A body that was the action itself was meant to be saved once, but stored values had gained a header, so the two never matched.
And `whenComplete` wraps each failure in a new exception with a stack trace, so every declined card made one.

## What is left

- Jackson writes the request and reads the answer: 6 of the 35 µs. Sending the stored JSON as it is would need a proof, for each type, that the two forms agree.
- The record was meant to have 100 bytes. Its owner, keys and body alone take over 100. A dictionary of services, actions, hosts and paths might save 45, and was not built.
- `core.call` grew from 6,300 lines to 7,200, though the readers of old rows left it.

## A wrong guess about pacing

`SoundLoadTest.aBurstIsServedOnceARecoveryHasRunItsTime` fails on 5 of 20 seeds, and on 2 before the transition log. We suspected that very late calls are never counted as having come back.
Counting them changed nothing, and the run that we traced had none. There the recovery began again 2 s after the pause, with two seconds' calls missing, which is what a leader tells the next of any outage.
It then ended within a second of the test's burst. Mending that changes the policy, so it stays among [the known issues](../docs/known-issues.md).
