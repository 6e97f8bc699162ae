# Every other path

The transition log was built and measured for checkouts. No other path had been timed since 0.1.0, and the aim was that none be slower than it was then.
**Two still are: single events over HTTP, and signals over HTTP.** The other 26 cost the nodes less CPU, or as much within the noise.

## Method

[`checks/paths/compare`](../checks/paths/README.md) ran 0.1.0 (7d805d3) and the new engine alternately, twice each. The feed was compared with 0.3.0 (2f0a96ce).
The new build was d83a5ca3 with the cache of 3e2f42e8, so it had every change below. `skald bench` could not do this job: it drives only Tidewell, and has no Java client.

Three nodes and the driver shared four cores. Each path had a fixed number of clients, and was timed for 2 s once the compilers had calmed down.
Keys were uneven. A signal's operation is a start and then the signal that ends that saga. 0.1.0 has no stream, so its client used HTTP there.

**These are rough figures.** The 32-core machine had a load of 30 to 70, its disk was shared, and there was no time for a third run. Two runs of one build differ by up to
60% in CPU. Rates also depend on the disk's syncs, so the CPU is the better guide.

## Every run

CPU is in µs for each operation, without the JVMs' compilers. The nodes' is the total of all three.

| path | a second, before | now | nodes' CPU, before | now | driver's CPU, before | now |
| --- | --- | --- | --- | --- | --- | --- |
| `events-batch` | 164,122; 137,890 | 133,557; 160,440 | 13.8; 16.7 | 11.5; 16.4 | 0.9; 0.9 | 0.8; 1.1 |
| `events-http` | 19,882; 22,925 | 11,773; 14,554 | 83.3; 77.4 | 107; 123 | 30.4; 27.6 | 31.7; 32.9 |
| `events-client` | 106,121; 131,305 | 97,430; 157,099 | 22.8; 18.6 | 14.4; 14.8 | 6.2; 5.7 | 7.8; 4.4 |
| `forwards-client` | 78,380; 114,040 | 93,872; 130,462 | 27.8; 17.1 | 21.3; 16.4 | 6.9; 6.2 | 6.0; 5.0 |
| `hot-batch` | 210,026; 223,501 | 151,409; 222,478 | 8.2; 9.4 | 7.8; 7.3 | 0.7; 0.6 | 0.7; 0.5 |
| `hot-client` | 79,055; 101,032 | 74,322; 94,997 | 16.3; 10.4 | 13.6; 12.7 | 4.9; 5.1 | 5.4; 4.1 |
| `reads-http` | 11,509; 14,900 | 14,187; 14,978 | 132; 125 | 86.8; 105 | 31.2; 30.5 | 30.6; 33.0 |
| `reads-client` | 6,449; 7,024 | 10,400; 14,501 | 149; 144 | 63.6; 54.0 | 197; 209 | 183; 172 |
| `schedules-set` | 88,490; 80,106 | 84,533; 99,543 | 25.8; 23.6 | 19.2; 18.4 | 6.4; 7.8 | 7.7; 7.1 |
| `schedules-fire` | 64,883; 58,297 | 94,638; 135,931 | 21.0; 26.8 | 19.3; 11.7 | 0.8; 0.8 | 0.7; 0.5 |
| `collections-put` | 102,897; 89,146 | 98,534; 107,380 | 13.4; 20.3 | 15.7; 18.5 | 6.5; 7.5 | 6.2; 7.3 |
| `collections-get` | 5,955; 7,834 | 5,123; 7,019 | 222; 199 | 237; 193 | 109; 108 | 129; 105 |
| `collections-page` | 31.9; 39.9 | 2,360; 5,136 | 27,344; 30,750 | 435; 284 | 469; 500 | 190; 135 |
| `carts-1-http` | 6,325; 11,274 | 6,895; 8,025 | 274; 168 | 225; 218 | 40.1; 35.8 | 44.8; 44.1 |
| `carts-1-stream` | 6,661; 9,317 | 21,837; 34,789 | 183; 154 | 62.6; 52.6 | 190; 196 | 12.1; 10.5 |
| `carts-60-http` | 2,090; 2,077 | 1,999; 2,511 | 1,018; 1,243 | 1,212; 1,117 | 73.7; 79.2 | 92.1; 71.3 |
| `carts-60-stream` | 1,952; 2,347 | 1,982; 3,099 | 1,064; 935 | 852; 683 | 305; 266 | 80.0; 57.6 |
| `signals-http` | 5,805; 10,964 | 7,578; 7,289 | 191; 141 | 208; 252 | 62.7; 50.9 | 60.9; 67.6 |
| `signals-client` | 2,956; 3,369 | 5,262; 4,620 | 308; 313 | 211; 330 | 482; 491 | 235; 306 |
| `100kb-text-read` | 1,719; 2,276 | 2,374; 2,266 | 914; 889 | 650; 734 | 110; 116 | 98.6; 112 |
| `100kb-text-read-client` | 1,226; 1,632 | 1,565; 1,686 | 943; 871 | 1,011; 732 | 663; 630 | 639; 664 |
| `100kb-text-touch` | 1,326; 1,690 | 2,293; 2,020 | 1,495; 1,517 | 921; 1,112 | 63.9; 67.8 | 45.6; 49.3 |
| `100kb-text-send-client` | 483; 565 | 603; 624 | 4,722; 4,788 | 3,548; 3,323 | 761; 901 | 635; 599 |
| `100kb-list-read` | 1,021; 1,320 | 1,664; 2,119 | 2,225; 2,035 | 1,070; 811 | 146; 125 | 113; 82.3 |
| `100kb-list-read-client` | 504; 762 | 905; 1,171 | 2,853; 2,337 | 1,236; 1,054 | 2,176; 1,810 | 1,527; 1,318 |
| `100kb-list-touch` | 1,339; 955 | 1,622; 2,020 | 2,129; 2,517 | 1,368; 1,154 | 67.0; 57.4 | 64.1; 46.8 |
| `100kb-list-send-client` | 469; 477 | 496; 522 | 5,720; 5,596 | 4,036; 4,151 | 890; 837 | 924; 916 |
| `feed-http` | 776,636; 702,023 | 700,995; 836,348 | 2.1; 2.0 | 2.3; 1.9 | 0.8; 0.8 | 0.8; 0.7 |

Longer runs of `hot-batch`, made before the cache, were less kind. The new engine used 20.9, 10.6 and 10.1 µs, at 121,000 to 178,000 a second, and 0.1.0 used 11.1, 8.4 and 10.5,
at 181,000 to 240,000. Their profiles were alike, with 3.1 and 2.9 µs in the call itself. So one hot object's rate may be lower than it was, and needs a quiet machine.

## What each change gained

| change | measured on | before | after |
| --- | --- | --- | --- |
| `SpareStack` descends through wide frames that it does not fill. | One probe, ns | 1,644 | 483 |
| | `collections-get`, 100 entries, nodes' µs | 784 | 482; 507 |
| The leader's cache keeps collections' entries too. | The same | 482; 507 | 265; 237; 193 |
| The client makes plain records straight from the answer's tree. | A list of 100 KB, µs | 2,077; 2,148 | 1,037; 1,065 |
| | A text of 100 KB, µs | 625; 425 | 203; 211 |
| `ValueHash` copies ASCII without a check for room at each character. | A text of 100 KB, µs | 211; 251 | 91; 88 |
| Stored strings are searched for their end eight bytes at a time. | A text of 100 KB, µs | 47; 44 | 19; 21 |
| | A list of short strings, µs | 90; 88 | 91; 130 |
| Answers are searched for escapes in the same way. | A text of 100 KB, µs | 15; 15 | 8; 7 |
| The check for half a surrogate pair is a counted loop. | Parsing a text of 100 KB, µs | 58; 55 | 59; 64 |

The rows for one function are its best time in a loop. The last change gained nothing there, although that check had shown as 128 µs in a node's profile.

Reading many entries of a collection was the worst gap, at over three times the cost in 0.1.0. The first list of paths missed it, since a turn that reads one entry hides it in the noise.
Each read paid for the probe of the stack, and for RocksDB once its entry had been checkpointed. Probing once a turn would be cheaper, but wrong for a handler that recurses between reads.
The probe now leaves 159 KiB when interpreted, 104 under C1 and 120 under C2, where it left 120, 136 and 39. The cache has a price that was not measured: a large collection can now push objects out.

## What is left

A request that is sent by itself waits longer than it did. With 64 clients, an event took 4.1 ms in place of 2.5. This is one profiled run of 8 s for each build:

| `events-http`, nodes' µs | 0.1.0 | now |
| --- | --- | --- |
| All | 71 | 107 |
| The call itself | 9.3 | 10.2 |
| Writing the answer to its socket | 13.9 | 16.7 |
| The loop's polling | 9.0 | 14.3 |
| The log's thread | 12.4 | 21.3 |
| The stores' thread | 5.2 | 7.5 |

So the loss lies in what each round and each sync costs, and not in the turn. `RoundPacer` is the first suspect for the longer wait, but was not tried without. Signals were
behind in every comparison of CPU, by 9% to 80%, and their profile has the same shape.

## Wrong guesses

- That the first run had found a disaster, with 358 µs for a batched event against 32. It had warmed up for only 2 s on a crowded machine. Warm, it was 15 against 18.
- That events and reminders would be most of Tidewell's peak. In a profile of 16 s around the reminders, at a seventh of the peak on nodes of one core, events' calls took 5% of the CPU,
  parsing their batches 4%, and firing 6%. That run was stopped before its audit. `DueQueue` and the journal were left alone.
