# Halving the developers' manual

## The problem

The pages for developers had 37,000 words. An independent tester read 48,000 words of the whole manual before writing any code, and then could not act on several sentences.
Each fix had added its corner case to a page, beside the rule that most readers needed. Nothing said how to divide a hot key, expire an object or repair many.

## What was tried

| option | outcome |
| --- | --- |
| Shorten each sentence | Earlier passes had done this. It made the riddles that the tester quoted. |
| Write each page anew, from a budget | Chosen. The first draft had 18,700 words against a budget of 21,500, so some rules that it had dropped went back in. |

I expected that dropping exceptions would do most of the work. It did less than sorting by reader did. About a fifth of the words were for someone who is not writing an
application, or were source code, and these moved rather than went:

| what | where it is now |
| --- | --- |
| The stream, batches' exact rules, type hashes, the workers' protocol and the operators' routes | `clients/protocols.md` |
| Every method and option of the TypeScript and Python clients | Each package's README |
| The Stripe, Adyen and PayPal recipes | `examples/providers`, still run by `ManualTest` and `checks/finds` |
| Tidewell's settings and its simulated provider | `tidewell/README.md` |
| Fine points of one method | Its Javadoc |

## The flash sale

The obvious recipe tries every bin, and calls the last refusal a sell-out. That is false whenever a seat is held by a saga that is later undone. Telling "held" from "sold" in
the refusal's reason does not help, since a saga keeps only its last try's reason. So the recipe never reads a sell-out from a refusal. A bin reports once that its last seat
is sold, which can't be undone, and one object counts those reports. Its test holds the last seat behind a slow card, refuses another buyer, and then sells that seat.

The repair keeps a marker in a collection rather than rely on idempotency keys, which expire after a day.

The repair's two shell commands, and a gRPC read with a default, were also run once on a real node. No test keeps them running.

## Figures that left the manual

Each was measured once, on an earlier build and on cores that the nodes shared with their load.

| what | figure |
| --- | --- |
| A saga of one call; with three refused rounds and a fallback (six cores) | 4 to 5 ms; 37 to 38 ms. Five thousand of each, from 64 clients, took 6 s and 11 to 13 s. |
| 1, 100 and 10,000 children (`checks/scale/children/run`, two cores) | 20 ms, 49 ms and 3.9 s to complete; 19 ms, 87 ms and 6.6 s if undone |
| A worker's run (`clients/tests/time_workers.py`, four cores, PostgreSQL without sync) | 2 to 3 ms, or 11 to 15 ms with an input of 500 kB |
| Kafka (`checks/kafka speed`, four cores) | The sink made 88,000 to 96,000 calls or 48,000 to 55,000 starts a second. The source wrote 78,000 to 120,000 changes. |
| Indexes over 10 million objects (two cores) | Looking up ten took under 10 ms at p99. Filling two indexes took six minutes. |
| The newest 20 of a million matches (`checks/scale/lists/run`, four cores) | 6 ms at the median and under 20 ms at p99; their totals took 2 ms |

## Mechanisms that the manual no longer explains

They change only how long something takes, or an error message says what to do.

- A renewal that lands just as its schedule falls due is held for about a network delay. A deletion can wait for a quarter of a second after its saga has ended.
- The undos of the steps right after a signal wait up to 30 s for those steps' replies, to learn whether a webhook's payment was taken over.
- A shard's wide steps share its 256 places for children equally, and each gets at least four. After a restore, a root waits for a stalled or waiting child, and may run out of time minutes late.
- A shard allows 256 calls in flight to each address at first, and halves that at each time-out, 429 or 503. Calls to a silent address are put off by up to half of its silence, and at most 5 minutes.
- A fault, for pacing, is over 250 ms in which a shard could not work, or seconds in which a service could not keep up. A silent node's permits count as in flight until its attempts' time-out.
- With one replica down and two clocks over a second apart, `turn.now()` follows the one that fits the time on which the replicas last agreed. If nothing shows which, deadlines count from the later clock, and journal entries are dated by the earlier.
- The Java client polls sagas beyond 512 when a proxy refuses its WebSocket, and uses a plain request for an input of over 62 KiB. It uses the JVM's proxy only if every URL is `https`.
- A cluster keeps up to 10,000 notes of Kafka sinks' histories: two for each sink, and one for each partition that was rewound.

## What an independent tester found

A model that wrote neither half compared seven pages with their earlier text, sentence by sentence, and followed others on real nodes.

- **No promise was lost, but about 630 words of limits were.** Most were conditions: when Skald can't tell which clock is right, what a token reveals, and that a retired webhook takes old events for new. A cut tends to keep a rule and drop its exception.
- **A table broke a procedure.** The runbook's steps for missing files shared one first step, "stop their nodes". For the last row that left two nodes stopped, so `assume-lost` refused, and advised naming both as lost. That row now has steps of its own.
- **Moving text out of `docs` broke the release archive,** which shipped only that folder. Rewriting the links as it is built would need a public address, which there is none of. So it ships what they lead to, about 3 MB beside 150.
- **The changelog's older steps contradicted newer ones,** such as a default key lifetime that no longer exists. Since every upgrade from 0.4.0 or earlier goes straight to the newest release, all releases now share four step numbers, and only steps that still hold remain. It went from 18,000 words to 8,000.
  Comparing the two releases' public signatures found four changed constructors that 0.6.0 had no step for.
- **Every earlier `bank`, `tickets` and `marketplace` passes its own tests** once its services declare a key lifetime. With three nodes on one crowded core, an upgrade's stop took 31 s, which undid the sales with a deadline of 30 s, as the manual says.
