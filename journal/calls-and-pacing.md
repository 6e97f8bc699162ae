# Pacing calls to a service

## Problem

When a node dies, nearly every saga stalls, since each touches about five shards. A second later they all reach the
provider together. It must see no more than 1.5 times its normal rate, yet an honest burst must not be slowed, and
nobody has told us what normal is. And when the provider itself is slow, sagas that miss their deadline must not each
cost a charge and a refund.

## What is normal

| option | trouble |
| --- | --- |
| A moving average of calls made | Includes the throttling's own effect, and lags after start-up: with a 15 s constant it is at 65% after 15 s of load. |
| The same, frozen during trouble | Needs to know when the trouble began, which is a second before anyone is told. |
| The median of the last nine seconds of new calls | Ignores a short stall and the burst after it; follows a real change in 5 s. Built first. |

The median alone failed the first long outage. After 13 s with no quorum it was zero, so recovery began at the floor
of 10 calls a second for each shard, sagas waited up to 27 s, and 447 missed their deadline at only 500 checkouts a
second. We first let the estimate fall by at most 2% a second. It is stored with the shard, so a new leader has it.

It then failed four more times:

- 300,000 sagas started against a slow provider counted as normal demand, so after the kill the provider saw 9.1 times
  its real rate. A second now counts for the lesser of the calls added and the calls settled.
- That made the estimate feed on its own throttle. With a fault 4 s into the load, and more every 12 s, it could rise
  only by 1.35 times in 5 s, and 40% of checkouts were refused. So there are now two rules. In calm, normal is the median
  of three seconds. In recovery, it rises only to demand that has lasted five seconds on end.
- The slow fall remembered an honest fourfold burst 50 s later, and clients' retries passed for lasting demand: the
  provider saw 3.3 times normal. It also kept idle shards writing, which failed 28 seeds in 100,000. The estimate now
  holds during a recovery and otherwise follows demand down at once, and demand behind an old backlog does not count.
- The pacing then held for 31 s of a drain, until the provider saw 4.4 times normal for two seconds. We put it down to a
  change of leader with no outage, after which the new leader knew of no recovery. A leader that inherits a backlog now paces it.
  The next run still peaked at 2.8 times, so that was not the whole cause. This is open.

Pacing first started on any change of leader. A restarted node taking its shards back is one, and a fourfold burst just
after that waited 7 s. It now needs a wait of 200 ms as well, on a channel or before the takeover, which also confines it
to the shards that were held up. It also starts on a second in which a quarter of attempts fail. We considered starting it whenever the window of calls is full, but an ordinary burst does
that too.

## The livelock

A call's row moves to the marked queue in the batch that precedes its first attempt. With no backlog that is the batch
which created it, so the mark is free. An unmarked call can be dropped at the deadline.

That is not enough by itself: a provider that fails fast lets every call be marked. So a shard stops making new calls
while it has too many unsettled ones, which bounds the clean-up after any outage to a constant. Calls that have failed
six times stop counting, or a few stored 500s would block a shard for a day.

Marks were first to be a flag on the row. An unmarked call could then sit ahead of marked ones with the window full,
and nothing would move; moving the row removed the case.

## Cluster-wide limits

Each shard takes its range's share of the limit. Sagas hash evenly, so the shares are used evenly, and no coordinator is
needed. Every attempt waits for a commit, so a deposed leader can't add its own share. One object that makes all the
calls gets only its shard's share, and a limit below the number of shards is exceeded; leases from a directory would
mend both, at the price of putting it on the data path.
