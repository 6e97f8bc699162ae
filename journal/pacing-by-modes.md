# Pacing calls by modes

This was the design of release 0.1.0. [One budget](one-budget-for-calls.md) replaced it. The sections on cluster-wide limits still hold.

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
  The next run still peaked at 2.8 times, so that guess was wrong. The next section has the cause.

Pacing first started on any change of leader. A restarted node taking its shards back is one, and a fourfold burst just
after that waited 7 s. It now needs a wait of 200 ms as well, on a channel or before the takeover, which also confines it
to the shards that were held up. It also starts on a second in which a quarter of attempts fail. We considered starting it whenever the window of calls is full, but an ordinary burst does
that too.

Three later corrections:

- A new cluster has no normal rate, and a cold JVM's first slow commit looked like an outage. It was then held to a floor of 10
  calls a second for 5 s. There is now no floor: with too little traffic to measure, there is no pacing.
- Refunds counted as demand, and retries as calls served, so a clean-up could raise the rate that paced it. Neither counts now.
- 200 keys that always failed kept a shard of 40 calls a second in recovery for good. A call stops speaking for the
  service at its sixth failure.

## The herd

Each run of real processes took three minutes and showed only totals, so we built `PacingTest`'s `Market`: one
simulated shard with its share of the benchmark's load, and clients that retry a 429 for 10 s as the driver's do. It shows
each second of a bad day in a few seconds of CPU. Both of the open misses appeared in it, and had one cause.

Starts were refused while the oldest call had waited 10 s. By the end of that, ten seconds' worth of clients were waiting
outside. If the queue emptied first, because its sagas had all missed their deadlines, the recovery ended and they came in
unpaced: that was the spike (4.1 times normal, in a model of three shards). If it did not, they became a new queue, first in and
first out, which shrank by only 0.35 s each second: that was the p99 of seconds, long after the fault.

Capacity is fixed at 1.5 times normal, so no order of service saves more work. It only chooses who waits. In the model, after
a minute's brown-out:

| rule, each added to the last | new sagas' p99 is normal after | missed their deadline |
| --- | --- | --- |
| First in, first out; refuse by the oldest call's age | over 40 s | 3,878 |
| New calls pass the backlog; refuse by its projected end; a refusal prolongs the recovery | 31 s | 4,826 |
| A refused client's retry needs a much shorter backlog; hope for the service is not reset when the queue empties | 10 s | 2,760 |
| Retries that are let in join the backlog; calls in doubt count as part of it | 2 s | 2,050 |

With one threshold, the herd filled the queue to it, newcomers were refused, and they were the next herd. Two thresholds
need a way to know a retry: a Bloom filter of refused saga ids. With one probe into 2^18 bits, its false positives work out at about 2% of
newcomers, which is enough to own the p99. It has two probes into 2^20. The same filter keeps retries from passing for new demand,
which replaced two rules about the age of the backlog and of the recovery.

No scheduler favours old calls as their deadline nears. When the backlog is at risk, starts are refused, and then it has
the whole rate. The price is that a client refused once is likely to be refused until it gives up, and that in the real
brown-out 12% of the minute's checkouts finished, against 23% when more were left to queue.

Tokens are taken when a call is marked, but it goes at the commit, so a slow commit bunches calls. That may be the 1.74 times that
the outside driver once saw, though we never saw that again. With a slow disk the model peaked at 2.6 times. A call is now marked only while the calls made in the last second, plus those
marked and not yet made, are under a ceiling. That bounds every second, whatever the commits do.

## With and without the protection

`bench host-death --backlog charges` on three nodes of 4 cores, one run each. The second and third rows are throwaway patches.
The window of 640 calls in flight stayed on in all. The last two rows are from a later build, whose normal p99 was 10 ms rather than 30 to 50.

| | accepted of 300,000 | provider's peak | drained in | missed their deadline | refunds | p99 10 s later |
| --- | --- | --- | --- | --- | --- | --- |
| The first design | 285,251 | 2.8 times | 33 s | 232,046 | 5,009 | 6,423 ms |
| No protection | 300,000 | **13.4 times** | 13 s | 0 | 3,333 | 20 ms |
| All but early refusal | 300,000 | 1.55 times | 31 s | 244,464 | 1,158 | 78 ms |
| All | 20,198 | 1.38 times | 20 s | 1 | 709 | 8 ms |
| All, with `--patient --provider-limit 9000` | 298,846 | 8,671 a second | 63 s | 0 | 4,543 | 11 ms |

About 1% of checkouts are undeliverable, and are refunded in any case.

With no protection the simulated provider, which has no limit, took 40,000 calls a second, and everyone was better off. A real
one would not. So a service that can take more should be given a limit that says so.

Under the ceiling, 300,000 charges and a deadline of 30 s can't both be had: 1.5 times 3,000 a second is 135,000 calls in that time,
of which normal load needs 90,000. We refuse the rest before they hold any stock. To keep a test in which all
300,000 are really waiting, `--patient` gives checkouts a day.

The third row's 1.55 was a flaw of its own. The driver's connections were all held by waiting checkouts, so its load fell for 7 s and
then caught up for 5 s, which passed for lasting demand. Demand that goes missing in a recovery is now expected later, and does not count then.

What a shard accepts before it can tell that the provider is slow is a few windows of calls, whatever its normal rate. At
`--scale 0.15` that was more than a recovery could serve, and 3,494 of 7,481 missed their deadline.

## The livelock

A call's row moves to the marked queue in the batch that precedes its first attempt. With no backlog that is the batch
which created it, so the mark is free. An unmarked call can be dropped at the deadline.

That is not enough by itself: a provider that fails fast lets every call be marked. So a shard stops making new calls
while it has too many unsettled ones, which bounds the clean-up after any outage to a constant. Calls that have failed
nine times stop counting, or a few stored 500s would block a shard for a day.

A queue that is served oldest first, and is a whole deadline long, calls only for sagas that are about to expire. That was
the source of 5,009 refunds in one drain. A call that has waited until its last moments is now passed over. Its saga is not
undone early, since the deadline is a promise too.

Marks were first to be a flag on the row. An unmarked call could then sit ahead of marked ones with the window full,
and nothing would move; moving the row removed the case.

## New calls beside a clean-up

While refunds and retries drained, new checkouts' p99 was 46 to 55 ms against a normal 17 to 22. Older work took its turn after any seven
new calls in a row, which is just when tokens are short, and the reserve for new calls was only 11. One simulated shard, after a minute's brown-out:

| rule, each added to the last | p99 for each 5 s of the clean-up, ms (normal: 22) | refunds |
| --- | --- | --- |
| As it was | 29, 29, 36 | 1,137 |
| Older work's spare turns count towards its one in eight | 34, 29, 22 | 1,137 |
| Twice the reserve, which makes a drain about a tenth slower | 26, 18, 20 | 1,138 |
| A call counts as in doubt until its ninth failure, not its sixth | 25, 29, 24 | 869 |

Calm periods of the same runs gave 16 to 29, so the last row's waits are within the noise. In a long brown-out many ordinary calls fail six
times, and each then let another into doubt. They still stop speaking for the service at six: at nine, keys that always fail kept a shard in recovery.

## The herd's first quarter of a second

Ten seconds after `host-death`'s drain, the p99 was 24, 50, 60, 111 and 158 ms in five runs, against a normal of about 16. We had put that down to the machine. We then guessed at idle
connections closing together, since that falls 30 s after the kill. A log of slow rounds and syncs showed no stall at all.

A log of one shard's queue did show it. When the backlog ends, no call has waited 250 ms, so every start is let in: 1,300 refused clients in half a second. They make a second backlog, of 12 s, and
those refused during it make a third. For the first 250 ms of each, the queue did not count as a backlog, so new calls stood in line behind the herd. Some then aged into it, and waited for seconds.

While there are refusals, new calls now pass the herd from its first call. The earlier test looked at three seconds, which fell between waves. The new one looks at every saga that was never refused.
The herd is still let in all at once. That only makes its own wait longer than the 9 s that admission aims at.

## Cluster-wide limits

| option | trouble |
| --- | --- |
| Each shard takes its range's share | Built first, since it needs no coordinator. With 48 shards and 20 calls a second, 100 sagas on one shard went at 0.4 a second and 88 missed their deadline. A limit in flight below the number of shards was exceeded. |
| Shares, with credit saved while idle | Every shard can spend its credit in the same second, so the limit holds only on average. Not built. |
| Leases of a rate | A lease of a fraction of a call a second has the same trouble, and must expire before it can move. Not built. |
| Permits from one shard | Built. The same 100 sagas took 6 s, and no second had more than 20 calls. |

The keeper is the shard that the service's name hashes to, so the directory stays off the data path and services without limits
pay nothing. It stores nothing. Reports and grants are running totals, so lost and repeated frames need no handling, and
a new keeper learns what is in flight from the next reports. A grant waits for a commit, so a deposed keeper can't deal.

If that shard loses its majority, the service is not called at all. Falling back to shares would exceed the limit in a
partition, and we chose the limit.

A service with a rate limit has no slow start. Its owner has said what it can take, and pacing at 1.38 times normal would make a
backlog of 300,000 last twelve minutes for nothing.

## One call over the limit

A provider once counted 901 calls in a second under a limit of 900. The same seed then gave 873, so that run can't be traced. Reading the
keeper showed two ways to get there, and each is now a test that failed first.

**A call was counted when it was launched, and the service counts it when it arrives.** The 3% that we left unused covered 30 ms of delay. The
simulated provider alone pauses for longer, and a TLS handshake takes longer still. With requests held up for 150 ms, the simulation's service saw 335 under a limit of 300.

| a call counts until a second after | trouble |
| --- | --- |
| Its answer | The only exact rule. But a service that takes 300 ms would get 77% of its limit, and one that takes 2 s a third. |
| Its launch, with a wider margin | A fast service pays as much as a slow one. |
| Its request is written | Misses a pause at the service, and actions that use another client. |
| **Its answer, or 150 ms if that is sooner** | Chosen. A longer delay can still bunch calls, which the manual says. |

**A new keeper knew nothing of the last second.** It dealt again after 0.4 s, which is safe only if its predecessor's calls were evenly spread. Holders
could report their last second, but a dead one can't, so it now waits that second out. That adds 0.75 s to such a failover.

## The burst that looked throttled

A fourfold burst with no fault had a p99 of 168 ms, and 360 ms in another run. It was not paced. The second and third bursts of that run had 45 and
64 ms, the third on new connections, so it was neither the load nor the connections. For two seconds the nodes used two more cores
than in the later bursts, and the JVM's log showed why: the burst brought each replica's first checkpoint, which took branches that the
compiled read path had never seen. A replica's first four checkpoints now come early, and deoptimisations during a burst fell
from about 70 to about 20 on a node. The next run's first burst had a p99 of 15 ms, though that build had other
tuning too.

## The peak that no failover caused

The independent driver's `host-death.json`, at three tenths of its size, sent the provider up to 2.2 times its normal rate on
[slower virtual machines](final-check.md), and 1.3 on ours. We guessed that the ceiling left too little room for an error in the normal
rate, and lowered it from 1.46 to 1.41, which changed nothing. We then guessed at a cold gateway, or an inflated normal rate.

A log of each shard's calls, five times a second, showed that all three were wrong. In the four runs that we read, the peak came
9 to 11 s after the kill, when **the node came back**. For about a second, as it reconnected and caught up, the survivors' calls fell
to a sixth of normal, and then all came at once. No leader changed, so the recovery from the kill was over and no new one began. The
survivors' threads kept running, and three nodes shared a disk, so we suspect their syncs. The pacer must not depend on which stall it was.

| sign that a burst is a backlog | trouble |
| --- | --- |
| A slow commit or channel | An honest burst on cold code has those too. Not built. |
| A dip in calls before it | So has a client that sends a batch each second. Not built. |
| The age of the saga that calls | Misses starts that waited to be taken in, and objects' calls. Not built. |
| Pace everything for a while after a node returns | Throttles an honest burst then, and misses every other stall. Not built. |
| A slow commit, channel or thread, **and** a dip | Built. |

A dip of under a quarter of a second is let through, since it can't make 1.5 times, and pacing it would only lengthen the tail.

Such stalls are commoner than failovers, and a recovery holds a real rise in load for 5 s or more. So they get a weaker state, which ends
when demand since before the stall is too high to be explained by it. We first raised the pace to that average instead. A fourfold
burst after a pause of 400 ms then had a p99 of 2.4 s, as the average lags. A failover still gets the full recovery, since
work may have piled up for the dead node at any rate.

| on two 8-core virtual machines, half the runs with 2 cores for each node | runs | provider's peak | over 1.5 |
| --- | --- | --- | --- |
| Before | 16 | 1.40 to 2.19 | 13 |
| With catching up, in three builds | 28 | 1.28 to 1.41 | 0 |
| With all the changes below | 12 | 1.27 to 1.37 | 0 |

The price is in the tail: the p99 over a run was 1.9 to 3.1 s in 20 runs with catching up, against 1.5 to 2.4 s in four without.
At full size on our own machine, the peak was 1.33.

Stricter scoring then found two more ways over the ceiling. Each is now a test.

- **Demand that an outage held back passed for a rise.** A shard expected missing demand later only if it had seen it go missing, and a
  new leader had not. After a full restart in `nine-oclock` the provider saw 2.2 times normal. The time without a leader now counts, and the
  debt is stored: 1.39.
- **Refunds were learnt as normal.** Overdue retries did not prolong a recovery. A shard left it with hundreds still to make, each followed
  by a refund, and its normal rate rose from 65 to 90. `host-death --scale 0.2` gave 1.56 and 1.63, and 1.35 and 1.18 once they did.

A recovery therefore lasts as long as its clean-up, and new calls share its tokens meanwhile. That is probably why, at full size, the p99 was 46 ms
10 s after `host-death`'s drain, and 55 ms half a minute after `brown-out`, where 22 and 17 ms were normal. In the simulation, keeping twice as
many tokens for new calls made little difference, and the clean-up took 2 s longer, so we did not keep it.

## Pacing that protected nobody

Catching up made the tail much worse at first. These are simulated: 360 calls a second, and the p99 in ms of sagas begun in the 3 s
from the fault. Each row adds to the last.

| | all pause for 400 ms: 9 shards | 72 shards | a node dies: 9 shards | 72 shards |
| --- | --- | --- | --- | --- |
| No catching up. The pause's peak is 1.5 times, and 1.7 after 650 ms. | 383 | 382 | 4,761 | 4,683 |
| Catching up | 1,882 | 3,381 | 4,761 | 4,683 |
| A backlog goes in order for its first second | 555 | 3,074 | 1,287 | 3,829 |
| A quiet shard averages 200 calls, rounds its ceiling, and may make 3 calls at once | 594 | 772 | 3,189 | 2,383 |
| In order while it is under a second's work | 594 | 800 | 1,296 | 2,753 |

When new calls pass a backlog, it drains on 0.38 of the normal rate, so its calls wait nearly three times the stall. In order, more calls
wait, but none much longer than the stall. That went wrong with refused clients, whose waves keep a backlog short and young: new sagas'
p99 was 1 s, 10 s after a drain. So they still pass it after a refusal.

On a shard of 5 calls a second, the normal rate was a noisy guess, the ceiling was rounded down, and the pace could be under the real rate.
The longer average has a cost: such a shard takes up to 40 s to follow a fall that is within chance.

`bench grow --nodes 24` then had p99s of 1.8 and 1.3 s at 12 and 24 nodes, against 2.7 and 3.6 s on an earlier day. Its log shows most shards in
recovery while shards split and move, probably because on a crowded machine those pauses pass 200 ms. We left that. Only the old leader
knows that a change was planned, and catching up would pace most of the same calls. With 12 nodes on one 8-core virtual machine, the stages' p99s went from
1.7, 5.0, 1.9 and 2.1 s to 0.8, 2.3, 0.6 and 2.9 s, in one run each.

A new cluster's rate climbs while its code is cold. One slow channel could start a recovery, whose normal rate then trailed the load by
5 s. A shard whose rate has just risen now only catches up. That was not tried again on the 22 hosts where starts were refused.

## A higher load after a restart

After all nodes restart, a load of 2.5 times the earlier one is just what clients that waited outside would send. We looked for evidence to tell them apart:

- That nothing was in flight at the stop. With a fast service that is true of a busy shard most of the time.
- That the sagas are young. So are those of clients that could not connect.
- That the shard had been idle. This one is sound, so a fall in the normal rate is now stored at once.

Otherwise the provider wins. `bench wide` now times start-up three ways. In one run on three nodes of 4 cores, the p99 of the first 3 s was:

| before the restart | 500 checkouts a second | 5,000 |
| --- | --- | --- |
| Idle, so with no pacing | 309 ms | 1,827 ms |
| The same load | 169 ms | 1,892 ms |
| 200 and 500 a second | 3,949 ms | 27% did not finish |

So at an unchanged load the slow start costs little, and what misses 100 ms is the cold start itself.
