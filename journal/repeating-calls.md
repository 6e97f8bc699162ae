# Repeating an outside call safely

## Problem

Release 0.1.0 repeated a call under one key, and that was not enough. Trying it as a new user would showed three ways to lose money.

- A deploy added a field to an action. The repeat had another body under the same key, the provider answered 400, and the manual's
  example made that a `Refusal`. The saga ended `compensated` with the card charged. A 422 for "still in progress" did the same.
- An action that only logged `idempotencyKey()` was taken to have sent it, so no header was added.
- A request whose connection was refused counted as in doubt, so undoing its saga made the charge in order to refund it.

## Saving the first request

The request must be durable before it leaves. Otherwise a node that dies with it in flight, and comes back with new code, repeats something else.

| option | trouble |
| --- | --- |
| Save it when the first attempt fails | Misses the attempt that dies with its node, which is just what a deploy causes. |
| Run `run` before the mark commits, and hold back what it sends | An action that uses a client of its own would have effects before its intent was durable. |
| Save it in `attempt.http`, and wait for that commit | Safe for every action, but a checkout's six commits become seven. |
| An interface whose `request` method has no effects | It can run in the batch that marks the call, so it costs no commit. It covers only one request. |

We built the last two. `attempt.http` is safe by default, and `HttpAction` is the short and fast form. When the body is the action
itself, which it usually is, the row holds it once.

Credentials must be fresh and never stored, so the line is drawn by position: method, path, content type and body are saved, and host,
query and headers are not. That leaves two awkward cases, each with a method. A POST for a token has its secret in the body (`fetch`), and a
signature must cover the body that is really sent (`asSent`).

We first meant to match a repeat to a saved request by its order in the attempt. An action that sends two in parallel, or skips the first
after looking it up, would then have had the wrong one substituted. Requests are matched by their key. That showed a sibling fault: an action
that makes a random key for each attempt. Its repeat now stalls, or for an `HttpAction` gets the saved key.

To see whether an action had sent its key, we considered searching its headers and body for it. A key in a logging header would pass. The
header is simply always added.

## Refusals and doubt

Only the action knows whether an answer was given after a look at the key, so it says so, and the default is the safe one. We considered taking 429 as
proof that an attempt did nothing. Nothing obliges a service to mean that, so it leaves doubt too. The price is that a 400 after a 429 waits
for an operator.

A call is unsent only if its row was unmarked before this attempt, and the HTTP client never wrote the request. A new leader finds
the row marked, so doubt survives a failover with no extra rule. The runtime can't see an action's other clients, so it also requires that `run`
returned the very stage of that one request.

## The HTTP client

One loop sent a 50-byte charge to the simulated provider, 64 at a time, with the three clients alternated in one JVM. The figures are the whole process's CPU
for each call in the last three of five rounds, on a busy shared machine.

| client | CPU µs a call |
| --- | --- |
| Our own encoder, with Netty's decoder | 13.0 to 13.7 |
| Netty's `HttpClientCodec` and `HttpObjectAggregator` | 15.6 to 16.5 |
| The JDK's `HttpClient` | 80 to 89 |

A checkout took about 290 µs, so Netty's codecs cost about 1% and the JDK's client would cost over 20%. We took the codecs, and Netty's proxy and
HTTP/2 handlers. The pool is still ours. By reading, `FixedChannelPool` lends a channel to one user at a time and is tied to one address, so it could neither
multiplex HTTP/2 nor leave an address that a name has left. The package is therefore larger than before, not smaller.

A connection used to be opened for a particular request. It is now opened for the pool, and takes a request only once its tunnel, handshake and HTTP/2
settings are through. That is what makes "unsent" exact.

## Blocking calls

A hundred `attempt.blocking` calls that were stuck in native code held every carrier of the virtual threads, on which the node also served
metrics and dialled peers. A larger carrier pool only moves the number. Blocking calls now have platform threads, bounded for each service, and
the runtime uses no virtual threads, since an application's libraries can exhaust the carriers too.
