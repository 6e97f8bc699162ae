# One outcome for each webhook's event

## The problem

0.4.0 gave a webhook's call the client's key `webhook:ROUTE:HANDLER:ID`, and gave its signal no key at all. So "once" rested on four things that change:
the route's name, the handler's name, the `matching` of a wait, and the retention. Independent testers broke three, and the fourth meant that an event
which Stripe retried on its second day got 410. The manual's answer was that a function must give the same delivery in every build.

## Options

None was measured. They were worked through on paper, and only the last was built.

| option | why not |
| --- | --- |
| Put the delivery's position in the key, in place of the handler. | It mends one rename. Another route, another object or one more fallback still applies the event twice, and 0.4.0's keys would be missed. |
| Key by the event's id alone, at the object. | Two providers that both number their events from 1 would swallow each other's. And nothing ties a signal to its fallback. |
| Store the first build's delivery with the id, and have repeats follow it. | A function that named the wrong saga could never be mended, and customers' keys and bodies would be kept for ever. |
| Record "done" with the id, after the delivery. | A third commit, and a death between the second and the third leaves the old doubt. |
| Number the offers, and have each receiver keep its verdict. | Chosen. |

## The design

The shard of the event's id keeps its latest **round**: the hashes of the receivers, and the number of the first **offer**. A receiver's shard keeps the verdict on an offer, in the batch of its effect.
The one rule is that an offer is made only when every earlier one can no longer be taken. A build that has other receivers therefore **withdraws** the round's offers, which also fences a delayed copy,
and begins a new round only if none had been taken. It needs only the hashes for that, so the ledger names nobody.

My first sketch had a withdrawal count as "turned down". Then a node of the old build, in mid-roll, would have taken it for the saga's answer, and paid the wallet of a sale that was still waiting. Withdrawn is now a verdict of its own.

Nothing can tell a renamed route from a new one, so the application [declares its former routes](bugs/former-route-swallows-event.md), and an id that an undeclared one has delivered is refused. Each route keeps its own latest round, and a courier [withdraws those of all its possible names](bugs/untaken-round-hides-delivery.md). The list comes from the asking node, since in a roll the leader may have the other build.
Nor can anything tell a reworded event from an id that is used twice. Within one build that is still 409, so a bad choice of id shows on the first day. Across builds the id is believed.

## What 0.4.0 stored

For an event dated before the move to format 5, the courier first asks each object for keys of any route and handler. That reads one key for each such pair, by skipping, and not the object's whole day of keys.
A leader in format 5 refuses an old-style call, or one that was on its way could land after that look. A new cluster must not give 410 to an event from before it was founded. It needs no mark for that: the directory
leaves `KeptKeys` unset until format 5, unless a build of format 4 runs, and with it unset no node, not even one of 0.4.0, delivers under a key.

## Cost

One more commit for each event that has a call, and two or three small rows that stay for ever. A checkout is untouched, and a client's call gains two comparisons. A client's signal gains one hash and one read.

## What it broke

I put the new table beside `USED_NAME` in the enum, with a higher number. A split's sweep went through the tables in the enum's order, so it skipped the indexes' tables, and `SeedsTest` found entries left behind. I also left `KeptKeys` unset for good on a new cluster. I had searched the Java for its readers, and missed that the Kafka sink reads it as JSON, so the sink waited for ever. I had run only the webhooks' tests.
