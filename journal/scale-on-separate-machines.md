# The new engine on separate machines

On 100 hosts, 0.2.0 did [a third of 0.1.0's rate](separate-machines.md#release-020-on-a-hundred-hosts). Since then the write budget, two-hop routes, leased permits, trios and
waves were built to mend that, and the engine was replaced. All of it has run only in the simulation, or as processes on one machine.

## The questions

Each was written down before any machine was borrowed for it.

| question | why one machine can't say | the smallest cluster that can |
| --- | --- | --- |
| 1. Flat out, does a host among 100 do 80% of its rate among 12, and twice 0.1.0's? | Two-hop routes begin only when 48 peers wait at one busy loop, and 32 cores can't keep so many nodes busy. The simulation's cost of a write is a guess. | 100 hosts of 2 cores, which also serve as eight clusters of 12; a client for every four; a provider. The builds alternate. |
| 2. Do 12 hosts of 4 cores carry the whole peak, over 43 million objects, for 15 minutes, with a p99 of 250 ms, also from 10 s after one dies? Is it 100 ms with prefixes? What disk, memory and network does that take? | The nodes alone need 48 cores, and the waits depend on real round trips. | Those 12, two clients and a provider. A minute's trial comes first. If they can't carry it, the long run uses the smallest hosts that can. |
| 3. Do 600 one-core hosts carry the peak, with a flash sale and a declared limit, through a host's death, the directory's failover, a backup and one wave of a restart? | 180,000 connections, their handshakes and the directory's load exist only at that size. | Those 600, a client for every 50, and a provider, after whatever the first question finds has been mended. |
| 4. The first runs of question 1 were no faster than 0.1.0. Which of the write budget, the length of a round, the queues' target and the length of a hold is to blame? | A write through these machines' network costs many times what it does on loopback, and their speeds differ. | 64 hosts, which is enough for two-hop routes, two clusters of 12, and the hosts of question 2. The settings change every 15 s. |
| 5. Can a one-core host carry its share of question 3 at all, and does the run find anything that is cheaper to mend first? | A write through this network may cost more than such a host can spare. | 100 one-core hosts at a sixth of the load, with the same faults. |
