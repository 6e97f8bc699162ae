# One stuck part stops only itself

An independent tester found the first three of these on real nodes. Their checks are in `checks/finds`.

## A stalled log reader

Loops blocked on a full pipe, and 218 of 488 sound calls failed. An asynchronous logger would cover only Skald's own lines, and not an application's `println` or its Logback console.
So `node.LogBuffer` replaces both standard streams. Now 0 of 453 fail. No thread may wait for room, not even one off the loops, since it would hold the stream's lock.

## A slow static initializer

An interrupt closed the file that an initializer was reading, and the JVM never runs one twice. The watchdog, blocking work and webhooks now all put their interrupt off while a stack shows `<clinit>`.
They wait a minute at most, since an initializer that never ends holds every thread that needs its class. A thread that enters one just after its interrupt can still break it.

## The last nodes back from an outage

Restarting every silent node's clock when a hold ends would let one flapping node put off a dead one's rebuild for ever. So the clock only stands still during an outage.
What is left of it is stored, because the first node back often takes the directory. During the outage such nodes still count as dead, or leaders would never leave a dead region.

## A shard with no leader

A gateway refuses new requests once it has looked for a leader for 2 s. A replica says how long it has had none, so a gateway that comes late need not wait again.

- We first gave up on all held requests then too. A gateway that is itself cut off for 3 s looks just the same, and its waiting clients lost their answers. Those that asked to wait keep their 4 s.
- With a third of all frames lost, three unlucky questions used up the 2 s. A search now asks every 100 ms.
- These refusals don't lengthen `Retry-After`, which would have sent clients away for 8 s just as a restarted cluster came up.

## A dead address

All of an action's calls shared a window, so one dead seller closed it for all: in six of `ManyAddressesTest`'s seven cases, some sound calls were never made.

| option | trouble |
| --- | --- |
| A stored line for each address, or for each hash of one | A row has 31 lines, so with a hundred dead addresses every line has one. |
| A breaker in the HTTP client | The simulation would not run it, and each refusal would use up an attempt and a permit. |
| Have the application declare it | The default would stay wrong. |
| **A window for each address, once an action has been seen to have two** | Chosen. Calls that find it full are put off by half of its silence, so a long queue is looked at a few times. |

A dead address's backlog can fill the window before any other address has been seen. So the requests of calls that must wait are built once, only to read their address.
The price is that an action with several addresses has no sagas refused for its sake, even if all of them are down.
