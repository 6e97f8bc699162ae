# Telling the next leader of fatal work

## The problem

Code that ends the process at once [stopped each node twice](bugs/handler-ends-process.md) before it was put off, since each node counted only its own deaths. We wanted it to cost one node.

A process that crashes in native code, or calls `Runtime.halt`, sends nothing more. So its successor can know only what was sent before the code ran, or what
the dead node says when it is back. The election takes under a second, and a restart several.

## Options

Only the chosen one was built. The other figures are counted from the design.

| option | deaths among three copies | cost |
| --- | --- | --- |
| Each node keeps its own count, as in 0.6.0 | About six, then one at each try | None |
| Send each turn's fingerprint to the followers before it runs | One | A write to a socket before every turn, where a batch of hundreds now makes one. |
| Send each round's fingerprints ahead | One | The successor can't tell this death from a kill, so every kill would put off hundreds of sound turns. |
| Commit a mark before each inherited turn, after an unclean failover | Two | A commit for each turn, just when the backlog is greatest. A client's repeat is not known to be inherited. |
| Keep a crashed JVM alive with `-XX:OnError`, until the watchdog has quarantined the object | One, for a native crash only | It would go on committing from memory that is known to be damaged. |
| A node that returns tells its peers, and two deaths on any nodes put the work off | Three: the first node back may restore the majority before the second can speak. | A new frame. |
| **The same, and work with a recent death waits until the last leader has been heard** | Two | Up to 30 s for the few turns that a kill cut short, and only after a second fault. |
| Run the application's code in another process | None | Another design. |

**Why two is the least without a send before each turn.** Take a kill in the middle of a sound turn, and a crash in a fatal one. The survivors have received the same bytes.
In the first case the successor must run that turn at once, and it does not know which turn that was. So it runs it in the second case too.

## The rules

- Each node keeps only its own deaths, in its page (`FatalWork`), and tells them to the replicas that it hears, once a second (`SuspectReports`). `Suspects` adds them up. A report replaces the last, so nothing counts twice.
- A report goes ahead of the node's votes and acknowledgements. No row is needed, and so no commit, for which there is no majority just then.
- A leader that commits the work says so to each node that reported it. Otherwise kills of different nodes, weeks apart, would add up against a busy handler.
- The commit usually comes before the dead node can report. So a new leader [remembers what it commits](bugs/one-cut-step-undoes-later-sagas.md) while the last is silent, and [runs that unnoted](bugs/kills-put-off-sound-step.md).
- A single death is news for a minute, so an ordinary kill leaves no lasting traffic.
- Blocking code that is seen to call `System.exit` counts as two deaths at once. Its node tells its peers as it hands over, so that costs one node.
- Blocking code runs with its fingerprint in its thread's name. After a native crash, the next process finds that name in the JVM's report (`CrashReport`), and counts a death. It costs two renamings of a thread for each blocking call.
- Code that has run out of memory stays noted. Its own thread had often left the handler before another one halted the node, so those deaths had not counted.
- The wait belongs to the node, and no longer to each leader. Leaders that changed more often than the wait had put sound work off for good.
- The waits are 30 s, 2 minutes, 5 minutes three times, and then an hour. Deaths now add up three times as fast, and sound work must still outlast six kills in half an hour.

Reports are sent only once the cluster writes format 7.

## What it gave

Three real nodes with heaps of 256 MiB, restarted at once, and a client that repeats its request (`PoisonTest`). These are the deaths until the work was listed.

| the code | runs | deaths |
| --- | --- | --- |
| A handler calls `Runtime.halt` | 5 | 2 |
| A handler has another thread leak memory | 5 | 2 |
| Blocking code leaks memory | 5 | 2 |
| Blocking code crashes in a native call | 1 | at most 2 |
| Blocking code calls `System.exit` | 1 | 1 |

**Cost.** A map look-up for each frame between replicas, which we did not time. A turn pays nothing new while no node has a suspect.

**Wrong guesses.** We expected a returning node to restore the majority at once. After two deaths it can't vote until the other is back, so the wait for the last leader matters only if restarts are quicker than elections, and at later tries.
That wait was at first for any silent replica. Among five copies with one dead, a plain kill then put a sound handler off for 30 s.
We first tripled the wait at each death, and an action then needed over an hour to outlast six.

**Tests.** `FatalWorkTest`, and `PoisonTest` on real processes. Kills in the seeded simulation now leave the last turns noted as running (`MidTurn`), so false suspects meet every other fault.

## What is left

- Two deaths take the majority of three copies, until those nodes have restarted. Five copies serve on.
- Blocking code that ends the process with no crash report, as `abort` and `Runtime.halt` do, still [looks like a kill](bugs/blocking-code-calls-exit.md). So does a crash whose report is lost with its container. A copy-on-write file system [has no page](bugs/running-work-on-copy-on-write.md).
- A static initializer that is entered just after an interrupt [can still break its class](stuck-parts.md#a-slow-static-initializer). Only never interrupting
  would close that, and then a blocked handler would keep its thread for good.
