# The launcher and a cluster's code

## The problem

`bin/skald` must build when needed, from any folder, perhaps several times at once, while nodes started earlier still run
and the developer's own Maven uses the same checkout. A JVM opens jars lazily, so rewriting one under a running node
breaks it minutes later. A node that is killed must also come back with the code that it had.

## Options

| option | verdict |
| --- | --- |
| Build in place when a source is newer than a stamp | Not built: misses deleted files, shares `target/` with any other Maven run, and rewrites live jars. |
| One shaded jar | Not built: repacks RocksDB's natives on every change. |
| Copy the sources, build the copy, publish it by a rename under the sources' checksum | Chosen. |

Published builds never change, so a lock only saves duplicate work, and a clean build can't hold stale classes. With only
the API, the JSON code and the command line written, on a 32-core machine with a warm Maven cache, a build took 3.8 s, and
`bin/skald up --help` with nothing to build took 0.26 s. Three builds are kept.

`init` hard-links Skald's jars into `DIR/lib/N` and copies the application's, since its build may rewrite them in place.
The price is that `up` on an old folder runs old code. We chose that over picking up a rebuild silently, which would make
a restart after a crash into a deploy. `upgrade` is the explicit step.

## Stopping only what `up` started

A process id can be reused. Comparing start times was the first idea, but Java derives them from the boot time, which
moves when the clock is stepped. Instead each JVM gets a random mark as its first argument, and `down` signals a process
only if its command line has that mark. The mark is mixed with the folder's path, so a copy of a live cluster's folder
can't stop the original. Likewise an open port does not prove that our node runs, since another cluster's `/health`
answers 200 too: `up` asks with the cluster's token.

## The simulated provider

One lock guards its whole ledger, which is simple to audit and was fast enough. On two cores of a shared AMD EPYC machine,
under a closed loop of new charges, it served 87,000 calls/s over 256 connections with no latency, and 55,000 calls/s over
3,000 connections with a median of 20 ms and a p99 of 100 ms (10 s each, after 7 s of warm-up). It needs about five
seconds to reach that speed, so a benchmark must warm it up. A first figure of 71,000 for the second case was wrong: the
run reused the keys of the run before it, and measured replays.
