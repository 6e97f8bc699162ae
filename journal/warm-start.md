# Warm start

After a power cut, all nodes start cold and meet every client that waited. [Earlier](start-up-and-memory.md) we turned down JDK 25's
ahead-of-time (AOT) cache, because "only the application's owner can supply a training run". That was wrong. Nearly all the code
that a node runs is Skald's, so a made-up application trains it well enough.

All figures are from JDK 25.0.3 on a 32-core virtual machine whose load average was between 40 and 140. Times on the clock are
therefore long and noisy. Where we could, we gave the nodes of one cluster different flags, and compared their CPU time.

## The design

`node.training.Training` runs three nodes in one JVM under load, and restarts one. `cli.local.AotCache` runs it once for each JDK
and set of jars, and keeps the result for all of that user's clusters.

| Question | Choice, and why |
| --- | --- |
| Train with the user's application? | No. It would charge real cards. The run gets an empty environment, none of the user's JVM flags, and Skald's own logger. |
| One cache for all applications? | No. The JVM wants the training's class path to be a prefix of the node's, and the user's jars come first. |
| Train in `skald node`? | No. A container with a fresh file system would wait at every start, and training beside a serving node could pass its memory limit. The image and the systemd unit run `skald train`. |
| Train for a single node? | No. It is for development, and each rebuild would cost half a minute. |
| Which ports? | We first looked for six free ports at fixed distances in the ephemeral range. With 6,000 sockets on the machine, 100 tries failed. The system now hands out each one. |

## What each change gains

From the start of the process to an open port, for a node of 4 GiB, in three runs each:

| | seconds | CPU-s, user | CPU-s, system |
| --- | --- | --- | --- |
| Before | 3.9, 4.5, 5.5 | 4.2 to 4.7 | 2.3 to 7.6 |
| No pre-touch | 3.0, 3.3, 3.8 | 4.0 to 4.7 | 0.5 to 0.6 |
| The cache | 2.6, 2.6, 2.9 | 2.8 to 3.0 | 3.1 to 3.9 |
| Both | 1.4, 1.5, 2.0 | 2.8 to 3.2 | 0.4 |

`VerifySharedSpaces`, which checks the cache's checksums, adds about 0.2 s (1.07 to 1.26 s became 1.21 to 1.52 s). We pay that, since
the JVM otherwise trusts a damaged file.

CPU-seconds of the event loops and of the optimising compiler (C2), at 2,000 checkouts a second. The load began at about 6 s:

| seconds from the start | no cache | trained on 15,000 requests | trained on 100,000 |
| --- | --- | --- | --- |
| 4 to 10 | 5.1 and 6.2 | 3.4 and 8.2 | 3.6 and 7.8 |
| 10 to 17 | 6.3 and 8.2 | 4.9 and 7.4 | 4.8 and 8.3 |
| 17 to 25 | 6.8 and 6.6 | 6.4 and 2.0 | 6.0 and 4.2 |
| 25 to 35 | 7.9 and 1.7 | 8.3 and 1.1 | 8.0 and 1.1 |
| 35 to 50 | 12.6 and 0.8 | 13.0 and 1.0 | 12.7 and 0.5 |

So the loops need a quarter less CPU in their first ten seconds of load, and the same once warm. A longer training gains nothing.
**The cache holds profiles and no machine code, so C2 has about as much work as before, and only does it sooner.** With the classes but
without the profiles (`-XX:-AOTReplayTraining`), at 500 a second, the loops took 10.2 CPU-s from 4 to 17 s, against 8.4 with them
and 10.8 with no cache.

## Do the profiles mislead the compiler?

With the cache, 4 of 8 runs of the independent driver's checkout at 36,000 a second collapsed, against 0 of 2 without it. We guessed that profiles
from a made-up application had led C2 to worse code. We then ran three settings in turn at e4698611, on a quiet machine, for 10 s after 20 of warm-up:

| | p99, ms | CPU-µs a checkout | `power-cut.json`: gap | healthy after |
| --- | --- | --- | --- | --- |
| The cache | 10,428; 147; 7,660 | 333; 284; 304 | 24.9 s | 8.1 s |
| The cache without its profiles | 4,936; 9,290; 3,287 | 248; 307; 276 | 23.4 s | 9.8 s |
| No cache | 6,758; 108 | 266; 283 | not run | |

**The guess did not hold: every setting collapsed,** and the one without profiles did so every time. That rate is at the edge of what the machine can do, where a
backlog from the first seconds hardly drains. The two runs that kept up cost the same with the cache as without. The collapsed runs cost somewhat more with the
profiles, but the ranges overlap, and so few runs can't rule out a loss of a tenth. We kept the default.

## The rehearsal stays

[Cold nodes](cold-nodes.md) later replaced it, and took up the power cut.

We expected the cache to replace the [rehearsal](leaving-and-returning.md). We killed one node eight times at 2,000 checkouts a
second, and changed its flags in rotation. The p99 of the 16 s after each start, in ms:

| | first | second |
| --- | --- | --- |
| The rehearsal, and no cache | 2,136 | 389 |
| The cache and the rehearsal | 229 | 146 |
| The cache alone | 1,072 | 257 |
| The cache, with `AOTCompileEagerly` | 671 | 215 |

Two runs on a noisy machine prove little, but they give no reason to delete it. Our explanation is that the JVM compiles a trained
method only after its classes are initialised, and a follower never initialises a leader's. The rehearsal also serves nodes with no cache.

## The JVM ran old code

We replaced a jar under a cache, expecting a warning. JDK 25.0.3 printed nothing and ran the old classes, even with a class path of
different names. It seems to check the class path only if it read a class from a jar while it assembled the cache, and normally
it reads them all from the training's record. Naming one otherwise unused class in `ExtraSharedClassListFile` makes it check every
jar's size and time. `AotCacheTest` holds it to that. Our own key also covers the jars' contents.

## Touching the heap

`AlwaysPreTouch` took from 0.5 to 9 CPU-s for the same 2.2 GiB, presumably depending on whether the host had backed those pages, and nothing
else runs meanwhile. The first replacement was a thread that called `madvise(MADV_POPULATE_WRITE)` in steps of 2 MiB. It was worse:

| Time to an open port | seconds |
| --- | --- |
| No touching | 1.2, 1.3, 1.4, 1.5 |
| `AlwaysPreTouch` | 1.2, 1.3, 1.4, 4.0 |
| `madvise` on a thread | 1.2, 3.2, 4.7, 6.6 |

The time on the clock equalled the system time. `madvise` holds the lock on the address space, so each of the start's many calls of `mmap`
presumably waited for a step. An ordinary page fault on a recent kernel locks only its own mapping. `HeapToucher` therefore adds zero, atomically,
to a word of each page. With a heap of 10 GiB, on a busier machine:

| Time to an open port | seconds |
| --- | --- |
| No touching | 2.1, 2.4, 2.6 |
| `AlwaysPreTouch` | 3.2, 5.4, 5.8 |
| Page faults on a thread | 2.2, 2.3, 3.0 |

Kernels before 6.6 keep `AlwaysPreTouch`. We had no such kernel to measure.

## What this did not settle

The independent driver's `power-cut.json` failed with and without these changes, in one run each, while the load average was about 130
and the driver itself was saturated. The gaps were 34 s with them and 23 s without, against a limit of 7 s. Those runs say nothing for the
cache, and are too noisy to count against it. Each had over a million refusals.

## After a power cut

`power-cut.json` still fails. On a quiet machine its gap was 24.9 s with the cache's profiles and 23.4 s without, against a limit of 7. We then read one node's metrics and
threads each second, on a moderately busy machine, in one run for each row.

| | gap | the optimising compiler is done, after the kill |
| --- | --- | --- |
| As above | 14.0 s | about 22 s, having used 26 CPU-s |
| With less inlining, and batches queued apart from single calls | 11.4 s | about 15 s, having used 10 CPU-s |

Elections take under a second. Three things take the rest. The compiler needs two of the four cores for a quarter of a minute, and until then a turn costs several times its warm
price. Single calls were refused along with the returning batches of events, again and again. And by the time the code is warm, the backlog is so long that the provider's
budget needs another ten seconds for it.

So nodes now run with less inlining, which [cost 3% of the warm speed](start-up-and-memory.md) when 0.1.0 declined it; the compiler's work has doubled since. And a congested queue
refuses batches first. We kept one queue rather than two, since a second could let a call overtake the one that it says it follows.

On a quiet machine it [still failed](#do-the-profiles-mislead-the-compiler), with a gap of 25 s, so the cache alone does not cure a power cut.
[Performance](measurements-0.6.0.md#bad-days) has the latest run.
