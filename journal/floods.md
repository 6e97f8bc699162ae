# Cheap refusals, and fair shares

## The problem

A stress test of 0.3.0 found that five times the capacity left 49% of it for checkouts and 10% for batches, and that one flooding customer got 73% of the others' checkouts refused.
`checks/scale/floods` now repeats those floods. Every figure here is one run, on nodes of one core, on a crowded machine where the capacity drifted by a third. "Before" is 92356264.

| | before | after |
| --- | --- | --- |
| Checkouts at five times, one node: share of the capacity that finished | 13%, 21% | 75%, 98% |
| The p99 of those that finished, ms | 4,918, 1,111 | 210, 246 |
| The same on three nodes | 100% | 97% |
| The same, with all three on one core | 56%, 72% | 44%, 77% |
| Batches at five times | 7% | 90%, 105% |
| Others refused beside one customer's flood | 21%, 6% | 0.3% |
| Others refused beside one token's flood | 27% | 1.3%, 0.2% |

The driver has 8,000 connections, which three nodes with a core each can simply keep busy, so that row shows nothing. **The fourth row is a miss.** There a round of the loop lasts 25 ms, as long as a hold, and we did not mend it.
In the first and fourth rows, the first figure is a node's first flood.

Two later runs on one node gave 84% and 74%. With three on one core they gave 392% and 136%, since the capacity was measured while the nodes were still warming up. So those say nothing.

## Refusing sooner

A leader that refuses a request tells its gateway for how long to refuse the like: until the queue has drained to half of its target. We first planned a window of open requests at each gateway, but a start
stays open for its whole saga, so the window would have measured the payment provider.

A batch's shards are unknown until it is parsed, so its first 16 calls stand for the rest. Refusing every batch while any shard is crowded would have let one wallet stop all imports.

| step | batches that finished |
| --- | --- |
| A hold counts from when the refused request was sent | 13%, 16% |
| At least half of it counts from when the refusal arrives | 90% |
| A timer ends it, and the changes below | 105% |

The first form passed in the simulation. A real flooded loop spent longer in its sockets than a hold lasted, so each hold had ended before it was heard of. We also wrote a queue of unparsed batches, with a
millisecond's parsing a round, and dropped it unmeasured when the second row came in.

## Refusals that can't be made cheap

We expected the same holds to save checkouts. They hardly did: writing a 429 took 13 µs, and reading its request about as long, against 200 µs for a checkout. Four refusals for each checkout are then half of the work, whoever decides on them.
So **80% is out of reach if every request is answered at once**, and more so as checkouts get cheaper. Real answers and charges also waited behind 2,500 refusals.

Refusals are now written in a twelfth of a busy loop, and the flood's connections wait. So the one node above answered only 15,000 to 18,000 requests a second, of 57,000 offered.
The price is that a client which shares one pool between a flood and other work delays both, and that a flood can reach the node's limit on connections.

## Which queue stands

Only the queue of starts can refuse fairly, so it should be the only one that stands. Starts used to be refused outright while their shard's inbox was congested.

| option | result |
| --- | --- |
| Let starts wait while the inbox is congested (2caa2c7c) | It oscillated. The inbox swung between nothing and 370 KB, and starts stalled for up to 680 ms. |
| **Weigh accepted work 16 to 1 against new work, and not 4 to 1** | The inbox stayed under about 100 KB, with no further rule. |

Congestion also took 600 ms to begin, by when a fivefold flood had queued over two seconds of work. It now begins as soon as a queue holds more than it can serve in 500 ms.
That first misfired on idle queues, whose rate is tiny: one small batch and a stall of 100 ms passed for a flood. It now needs 200 requests.

## Fair shares

| option | verdict |
| --- | --- |
| A queue for each sender | It costs every request a look-up, and every start a parse. Not built. |
| A function in the plan that gives the key | A gateway would have to build the input and run the application's code. `fairBy` names a field instead. |
| A newcomer pushes out a request of whoever has most in the queue | In the simulation, 2% to 17% of the others were refused. While gateways hold a flood back, it has nothing in the queue. |
| **Count what each has had in the last two seconds, and let a newcomer take one of those places** | None refused. Nothing is counted until the first refusal. |

The same count shares out a shard or a service that starts on other shards need. The first hold there is still unfair, since nothing has been counted: 35 of 45 others were refused in that second, and none after it.

An independent tester flooded cold nodes with batches and wide sagas together, and 22% to 41% of quiet calls were refused. Once the queue of calls has no room, batches now wait in the
queue for heavy calls. In one run, that left 8 of 164.

We twice blamed this rule for 37% to 59% of another token's checkouts being refused. The driver's two tokens had no names, and so were one.

## The gaps in service

Searches for the highest rate saw gaps of 1 to 2 s, and we suspected reads of absent sagas. Logging the outside driver's probes showed 429s instead, and the driver waits a second after two of those.
It polls sagas once its connections are crowded, and polls shared the probes' queue. They now have their own. That did not end the gaps: a later run had one of 2.5 s, which led us to the misfire above. The search has not been run since.
