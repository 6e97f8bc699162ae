# Why the next leader is not told of fatal work

Code that ends the process at once [stops each node twice](bugs/handler-ends-process.md) before it is put off. We looked for a way to make it cost one node.
The figures below are counted from the design. Nothing was built.

A process that crashes in native code, or calls `Runtime.halt`, sends nothing more. So its successor can know only what was sent before the code ran, or what
the dead node says when it is back. The election takes about a second, and a restart several.

| option | deaths among three copies | cost |
| --- | --- | --- |
| Each node keeps its own count, as now | About six, then one at each try | None |
| Send each turn's fingerprint to the followers before it runs | One | A write to a socket before every turn, where a batch of hundreds now makes one. The successor still can't tell this death from a kill, so each kill would put off sound work. |
| Commit a mark before each inherited turn, after an unclean failover | Two, so the majority is still lost | A commit for each turn, just when the backlog is greatest. A client's repeat is not known to be inherited. |
| A node that returns tells its peers what it died in, and two nodes' deaths put the work off everywhere | Three. The first node back restores the majority before the second can speak. | A new frame, and acquittals must travel too. |
| Run the application's code in another process | None | Another design. |

Only the fourth is cheap. It would halve the deaths, but three copies would still lose their majority, so we left it. A handler that fills the heap from other
threads is the same case with less evidence, since its turn may be over when the node halts.

A static initializer that is entered just after an interrupt [can still break its class](stuck-parts.md#a-slow-static-initializer). Only never interrupting
would close that, and then a blocked handler would keep its thread for good.
