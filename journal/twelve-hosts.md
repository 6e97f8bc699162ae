# The whole peak on twelve hosts

## The question

Twelve hosts of 4 cores have four times the cores of three nodes, which nearly carry the peak. Yet [their p99 was 550 ms](where-the-time-goes.md#the-sixth-question), and their last reminder 16 s late.
Where do their loops' cycles go, and what do the reminders wait for? No run on separate machines has had a profile. One machine can't answer, since it has neither 48 cores nor the round trips.

## The method

Twelve guests of 4 cores and 10 GiB, 3 ms apart, had the default three loops and 36 shards. Their speeds differed twofold, and their packets went through a tunnel that ran on their own cores. Five more machines were the provider, with no delay of its own, over HTTP/1.1.
One client stocked 43 million objects, in 93 s. Four then each ran this, without prefixes, and `checks/scale/hosts` sampled the hosts:

```sh
skald verify drive --checkouts-only --supplied --customers 40000000 --items 3000000 --warm-up 60 --seconds 130 \
  --rate 6250 --events 50000 --reminders 500000 --due $DUE
```

The limits are counted as [before](where-the-time-goes.md#the-method), with this network: six commits of 3.5 ms, six one-way trips and a call to the provider make 33 ms.

## The table, before the work on speed

This is one run of 84efea080. A profiler ran on every host for 35 s of it.

| | limit | measured |
| --- | --- | --- |
| The typical checkout, once warm | 33 ms | 95 to 128 ms |
| The slowest 1% of each 10 s: the best; the median; the worst | 33 ms | 206; 319; 655 ms, which was with the reminders |
| The same in the 20 s when the load reached its peak | | 1.4 and 1.5 s |
| Computing; sending; stolen; waiting for the disk; waiting for peers or work, % | 17 | 27; 36; 9; 2; 27 |
| A commit on the median host, and on the worst | 3.5 ms | 5.3; 8.6 ms |
| A step on another shard, from its launch to its reply, on one host over the whole run | 10 ms | 32 ms |
| **Reminders:** half of the hosts done; 90%; the last | 1 s | Eleven within the first sample of 5 s. The audit's latest was 5.4 s. |
| The audit, with one object in 500 read back | | Every promise held. No checkout of 3.7 million was refused, and 2,655 of 29.7 million events were. |

**The reminders met their 10 s, and the p99 missed its 200 ms.** The run of 0.6.0 had other machines, so we can't claim the difference from its 550 ms.

**The profile is flat.** Of the node's CPU, the loops have 81%, the stores 7 and the log 6. Within the loops, turns are 26 points, reading sockets 15 and writing them 12. We had hoped for a cost that only separate machines have, and found none but the sockets.

**The last ones are the hosts whose time is stolen.** In the periods with a p99 of 260 to 350 ms, one or two hosts had lost 24 to 40% of their time, and their commits took 8 to 13 ms against 4. Which hosts those were changed every 10 to 30 s.
In the two periods near 210 ms, no host's commits took over 6.5 ms. A declined checkout makes eight commits, most on its own host, and a tenth are declined, so one slow host of twelve sets the p99.

A step's 32 ms are two commits of about 9 ms, counting the wait for the batch ahead, and two hops of about 7. The tunnel already takes as much of a host as the node's own computing, and [writing more often was slower](waits-between-machines.md#what-we-tried).

## The second question

Calls and background work now move off the fullest loops, events are a little cheaper, compaction has a normal share of the CPU, and rests and pacing have changed. Does the peak still hold on twelve hosts, and what do prefixes give?

### The answer

This is one run of 7d692630d, on other machines. **They were a third slower,** 14 against 21 by the sampler's sum, so the two runs don't compare the builds. Their round trip was shorter, and less of their time was stolen.

| | limit | measured |
| --- | --- | --- |
| The typical checkout, once warm and before the reminders | 33 ms | 90 to 133 ms |
| The slowest 1% of each 10 s: the best; the median; the worst | 33 ms | 252; 440; 3,293 ms, which was with the reminders |
| Computing; sending; stolen; waiting for the disk; waiting for peers or work, % | 17 | 29; 41; 3; 1; 26 |
| A commit on the median host, and on the worst | 3.5 ms | 4.9; 7.4 ms |
| The last reminder | 1 s | 15.5 s |
| The audit, with one object in 2,000 read back | | Every promise held. No checkout of 4.8 million was refused, and 17,754 of 38.2 million events were. |

**Both targets are missed.** One host already refused requests now and then before the reminders. When they came, it did fewer turns than before while the others did half as many again. It was judged slow and rested 5 to 8 s into the burst.
We suppose that its shards' reminders were the last, and did not check whether the rest helped or hurt.

**We learnt nothing about prefixes.** A second load of 60 s used them, but the verifier adds up all histories by each client's own clock, so its periods merged with the first load's warm-up. Audit such loads apart.

What stands in the way is that sending takes more of a host than computing, and that a host at half the others' speed then has no room for a burst.
