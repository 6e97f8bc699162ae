# Exact repeats, and handing over

## Problem

An action may make several requests, and a retry runs it from its start. So each request of a retry is either a saved one or a new one, and a wrong
answer charges twice or never. Release 0.3.0 inferred which it was: from a digest of the build, whether the action had looked anything up, how it had
chained its futures, and whether the text of its last error named the same key. `Requests` had grown from 173 lines to 522, and held back requests
while it waited to see what else the action would ask for.

We knew that this would not converge from the tests. Seven of them were marked as expected to fail, and three gave the same reason: the wrong action
"asks for just what" a sound one does. A key made from the date looks like a batch that has finished an item. A fallback charge looks like a receipt after an
alert. No rule over what an action asks for can tell these apart.

Each relaxation had been added because some sound action stalled, and it stalled because an action had no way to save what it had decided.

## Options

None of the rejected ones was built.

| option | trouble |
| --- | --- |
| Go on refining the inference | The pairs above are indistinguishable. |
| Record look-ups' answers, and replay them | It brings rules about determinism, and stores tokens and other secrets that actions fetch. |
| Allow one changing request in a call | The simplest. But an undo is one call, so it could never make two, and fixed sequences that are safe would break. |
| Exact repeats, and an explicit hand-over | Chosen. Actions that vary must be rewritten, and the break shows only on a retry. |

## The rules

They are in [the manual](../docs/actions.md#the-rules-for-repeats). We left out or changed these parts of the first design:

- **No "settled" bit is stored.** The plan was to store one for each request, so that a later attempt could hand over without asking again. But then an
  action whose charge was answered, and which failed later, could look something up and hand over to another charge. The bit would also have made
  "register if new" work or stall by whether the registration's answer was lost. Now the attempt that hands over must itself have settled every request.
  So the look-up and the registration are two actions, where the design had one.
- **A non-2xx answer settles a request only through a `Refusal`.** We first meant to accept any answer below 500 on a first send. But `attempt.http(request)` has
  no reader to say what a 409 or a 429 means, and an action that fell back on one would have passed its tests and stalled only after a lost answer.
- **A request that never left is not settled.** At first it was, since nothing can have been applied. But a cluster that had fallen back on a second card for that reason
  would, once restored, reach the first card and charge it too. A fallback now rests only on the service's own answer.
- **JSON objects are compared as trees.** `Map.of` has another order in each process, so a comparison of bytes would stall an innocent action after a failover,
  and never in a test, which has one process. The saved bytes are still what is sent.
- **An `HttpAction` takes over a saved request only if an `HttpAction` saved it.** Otherwise a deploy that shortens "register, then charge" to one `HttpAction`
  would read the registration's answer as the charge's. Format 2 did not record that, so its requests must also have the same method and path.
- **`asSent` asks for nothing.** If it did, signing two requests first would save the second before the first had failed.
- **A request that is stopped by another's failure keeps that failure's `Retry-After`,** and is not listed at once. The next attempt may well succeed.

## What `then` returns

It must be a stage of the action's result type, and there is no result yet.

| option | trouble |
| --- | --- |
| A stage that fails with a special exception | `charge.thenCompose(id -> attempt.then(receipt)).exceptionallyCompose(e -> attempt.then(otherCard))` catches it, and charges twice. |
| A stage that never completes | Cleanup in `whenComplete` never runs, and blocking code that joins it hangs. |
| A marker object as its value | Any lambda after it fails with a `ClassCastException` that explains nothing. |
| A stage of null, with the successor noted in the attempt | Chosen. Anything that begins after it, or any other result, stalls with a plain reason. |

## A call that has been handed over

It keeps its row, its first action and its own key, by which sagas and operators know it. The successor's key is a hash of that key, its action and its name, in
26 characters: a suffix would soon pass PayPal's 38. The successor is queued as a new call, and so can be marked in the batch that records the hand-over.

Its history starts afresh, so a plain refusal of its first attempt is believed. Our first sketch stopped there, which made an unsent successor look like a call that
was never made. A saga that was undone would have dropped it, with the first action's charge standing. Such a call is therefore never dropped. For the same reason, an
operator's new key repeats the successor and not the first action.

## Hosts and headers

A key means something only where it was first seen. We could have sent the repeat to the saved host, but that gives the new host's credentials to the old one, which
may have changed hands. The call stalls instead. The header is saved for the same reason: a service that never read the key can't recognise the repeat.

A hand-over to an action that a deploy is removing waits for the new build, as a turn's call does. It does not wait if the deploy removes the running action too, or each would wait for the other.

## Code that a silent node may still be running

Blocking code has no sure end, so no wait makes "not applied" safe. In 0.3.0 a node reported such code every second, and was believed for five. Silence therefore counted as
"finished", and a paused node is silent. The call's row now lists each node that has begun an attempt with the action's own code, until that attempt is seen to end. Before it
records "not applied", the leader asks those nodes, and takes only an answer or a removal. An `HttpAction` runs no such code, so a checkout stores nothing more.

Listing a node only when it calls `blocking` would spare other actions the wait for a dead node, but would cost a commit before each piece of blocking work. Asking every node needs
no list, but in a large cluster one is always down.

## The test kit

Since the break is latent, the kit loses each answer once. Two choices keep that from failing sound tests:

- The repeat is given the lost answer, and the fake is not asked again. Most fakes are one line, and would count the request twice. The examples and the manual's programs needed no change.
- Only 2xx answers are lost. A plain `Refusal` after a lost answer rightly stalls, and no rewrite would mend that.

## Evidence

`GeneratedActionsTest` writes chains of actions at random. The careless ones number, date or randomise their keys, vary bodies, skip what is done, go on past failures and
fall back on another card, and each deploy rewrites them. A third of requests fail, come late or lose their answers. Over 40 seeds of 60 purchases each, no effect was applied twice,
and every purchase ended right or was listed. With careful actions all ended, also across a restore. Removing any one of the four rules fails the test within its four usual seeds.
