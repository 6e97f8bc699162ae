# Signed webhooks

## The problem

The manual offered signals for webhooks, but no provider can call them: a signal needs a bearer token, and rejects unknown fields. An
independent tester who built a payment service on 0.3.0 ran a second server to check the signature, reshape the body and turn 409 into 200.

Nothing here was measured. The choices were made by working through failures, and only the chosen designs were built.

## Where the application's code runs

| option | verdict |
| --- | --- |
| In a turn, from an inbox object that stores each event first. | Another commit for each event, a busy object, and a change to the core. Providers already keep and repeat their events. |
| On the loop that read the request. | The watchdog covers only turns, so a mapping that hangs would stop that loop's shards. Strangers could also make a loop hash megabytes. |
| On four threads for each webhook, with a bounded queue and a time-out. | Chosen. The core sees an ordinary signal or call, and an application with no webhook has no such thread. |

The price is that a webhook can do only what a client can, so its handlers must be `@Exposed`. Code that spins and ignores interrupts keeps
its thread, and four such requests stop that webhook on that node until it restarts.

## What gets 200

Turning every 409 and 422 into 200 keeps the provider quiet. It also drops the event that matters most: a payment that succeeds just after
its sale was undone. Passing them all on is wrong too, since a late signal is routine after `awaitSignalOrContinue`. Skald can't tell the two
apart, so the application says, with `orElse`. Without it the event fails, in the provider's list and in the node's log.

A fallback follows only an answer that every repeat would get too: a signal's 409, or a refusal that is stored under the call's key. After
404, 410 or 503 the first delivery may take effect, or may have, and both would then be applied. The key has the handler's name, or a
fallback to the same object would meet the refusal's key and get 409.

## A fresh signature does not make a fresh event

The first sketch relied on the five-minute tolerance to keep repeats within the life of a key. That was wrong: Stripe signs each attempt
anew for three days, and keys are kept for one. A deposit whose 200 was lost before a long outage would be made twice. So `Delivery.call`
requires the event's own time, and an event older than nine tenths of the retention gets 410. Signals need no such rule, since a saga's id
is never free again.

## The first body that a stranger can send

Until now, every route with a body checked a token before it read any. A signature covers the body, so slow uploads with no credentials
could have filled the memory for requests, and every client would have had 429. Bytes held without a token are now counted apart, and
stop at a quarter. Admitting them only while the whole is under a quarter would need no counter, but clients that wait for sagas could then
shut out the very webhooks that end those sagas.

## No library

Both schemes are one HMAC from the JDK. Stripe's SDK would have been the first dependency of `skald-api`. The tests use the Standard Webhooks
test vector, and a signature made by `openssl`. Nothing was run against Stripe itself.
