# Faults that a team meets on its first day

An independent tester built a service on 0.5.0 as a new user would, and others read what Skald assumes of its libraries. Each fault below stopped that work, most with no word of why.

## Compressed answers, and other charsets

A gzipped or Latin-1 answer could not be read, so a saga stalled after its payment.

| option | verdict |
| --- | --- |
| Netty's `HttpContentDecompressor` in the pipeline | Not built. Most HTTP/1.1 answers bypass the pipeline, and a body that it can't decode would fail an action that reads only the status. |
| The JDK's decoders, when the action reads the body | Chosen. One place serves both protocols, waiting answers stay small, and the limit of 4 MiB holds for what comes out. |

Brotli and Zstandard would each add a library to every application's class path. Skald asks for no encoding, so they throw with the mend.
The Unicode charsets stay with the parser, which already tells them apart.

## P-521 and Ed25519 certificates

Netty's binding of BoringSSL has no call that sets the signature algorithms. I expected to use the JDK's TLS for all calls, until I timed the client's side over in-memory channels.
These are four alternating rounds in one JVM 25, on three cores of a busy machine, with 200 handshakes and 100,000 calls of 300 and 200 bytes in each:

| | handshake, µs | call, µs |
| --- | --- | --- |
| BoringSSL | 2,039, 670, 746, 687 | 7.2, 4.1, 3.2, 4.4 |
| JDK | 8,992, 3,583, 2,245, 3,113 | 20.6, 9.7, 3.3, 5.1 |

Handshakes run on the event loops, in bursts after a fault. So BoringSSL stays first, and a pool whose handshake fails dials once more with the JDK, and remembers that if it works.
Both check the same trust store and host name, and nothing has been sent. A service with a bad certificate now costs two handshakes for each attempt.

## Mixed Netty jars

Several handlers' `exceptionCaught` closed the connection and logged nothing. All now share `ConnectionErrors`, which logs what the other end can't have caused, at most every 10 s.
The template imports Skald's own POM, since a version of `netty-bom` written there would go stale. With `grpc-netty` 1.85.1 listed first, all of Netty then stayed at 4.2.22.
My first warning used Netty's `Version.identify`, which keeps one entry for a jar that is on the class path twice, and so missed the mix. It now asks the packages that were loaded.

## A name that means 127.0.1.1

Binding every address in its place would open ports that nobody asked to open. So a node refuses to start if a peer is elsewhere, and otherwise warns.

## `helm install --wait`

The founding Job was a hook, and the mark that forbids a second founding was the next hook. Making both ordinary resources would write the mark even when founding failed.
So the Job is ordinary, and a hook only waits for it. That opened a new hole, since `helm rollback` makes an old revision's Job again without rendering the chart. The Job therefore
looks for the mark too, and the check rolls back after emptying every volume.

## Spellings

Jackson's `ACCEPT_FLOAT_AS_INT` truncates, so a reader rewrites only exact values, and hands them to the usual checks. From 2^53 on, `N.0` is refused, since its sender may have rounded it.
A repeat is known by its value's hash, so either spelling repeats the other (`repeats-in-other-spellings`). `2G` is still refused: the JVM and Kubernetes disagree on it.

| inverted test | replacement |
| --- | --- |
| `CodecTest` refused `1.0` for a `long`. | It refuses `1.5`, and `OtherSpellingsTest` refuses 17 inexact or unclear values. |

## Kotlin

Kotlin keeps nullability in its own metadata, which `kotlin-metadata-jvm` reads. That is an optional dependency, so Java applications don't carry Kotlin's library.
`KotlinRecordsTest` holds metadata that the compiler wrote, to keep the compiler out of the build. The manual's example was built with Gradle 9.3.1 and run on one node, once.

## The console's times

With a provider at 3 s the Overview showed a p99 of 50 ms. It timed requests, and a start that does not wait is answered at once. The nodes already had histograms of sagas and attempts, so the console now gets those.
Their buckets double, and interpolating would show a steady 3 s as a p99 of 4.08 s. So it shows the exact mean, and the bound within which 99% ended. At 100 checkouts a second that was 3.1 s and 4.1 s, on one page and through the directory.

A refused start is counted where it is answered, since the gateway refuses most of a flood before any shard sees it. That parses each 429's body once, which we did not time. Keys are cut from the reasons, and there are at most 50.

## An independent test

The one inverted test is as strict as before. The tester found two regressions by reading, and one gap:

- **UTF-8 under another charset's name** was silently read as `ZoÃ«`, in answers and webhooks, where 0.5.0 read `Zoë`. Servers add their default charset to anything, so bytes that spell UTF-8 now outrank the header.
  The price is that a body whose only other characters happen to spell UTF-8, such as one short word in GBK, is misread as it was in 0.5.0. No reader can tell those two senders apart.
- **Plain text under `Content-Encoding: gzip`,** as a proxy may leave it, threw for ever, where 0.5.0 read it. What does not begin as gzip does is now taken as it came.
  `SecureCallsTest` refused `{}` as gzip. It now refuses a bad second byte, a bad checksum and a cut `deflate` stream.
- **An offset of whole hours,** as PostgreSQL prints it, is now accepted.

With the JVM's trust store, a P-521 and a P-256 certificate were each tried twice as trusted, as untrusted and with another address. Only the trusted ones got requests, and each request came once.

## The service, rebuilt from the manual

An independent tester rebuilt the ticketing service from the shortened manual, and read no source until it ran. Its checkout has Stripe's SDK against a mock, JDBC, a gRPC read, a gRPC change,
a Node.js step and a Python step, and it compiled at the first try. Three nodes, the mocks and Chromium shared one or two cores of a busy machine, at 2 to 6 checkouts a second. Each case ran once.

| case | result |
| --- | --- |
| About 26 s of refused connections at Stripe | 108 checkouts timed out, and none was charged. |
| The gRPC service down for over a minute | 70 checkouts timed out in the read, and freed their seats meanwhile. |
| A deploy that changed one action | All 143 rounds of index look-ups were answered. |
| Four splits, two deaths, and six kills of each worker | One checkout timed out, and was undone. |
| A restore, with repeats and `--same-course` | No call needed an operator. 66 sagas were listed to reconcile. |
| The audit of 1,430 checkouts | Charges, rows, points, passes, seats and totals all agreed. |
| The newest 20 of a million matches, on one node | The median was 8.5 ms, and 32 ms just after a restart. |

These went wrong:

- **The first start failed.** The manual said that `app.jar` finds its libraries, but the commands install only what `--classpath` names. Following the jar's `Class-Path` was not built.
  It names Skald's own jars too, which would then outrank a newer command's, and a user's `utils-1.0.jar` can't be told by name from the AWS SDK's. The manual and `--help` now say what to name.
- **That node's log was empty.** I suspected the log's buffer. In fact another thread was starting SLF4J, which queues lines until it is ready, and the process ended first.
- **A charged card was listed as "nothing was sent".** That was true of the last attempt alone, and stood above the choice between applied and not applied. The reason now begins with the doubt.
- **Chromium dialled a stopped node nine times a second.** The stream's last `retry: 100` was meant for one attempt, but a browser keeps it.
- **The Overview cut off its slowest times** at 1,300 pixels, and warned a single node of a directory that it does not have.
- **Seven checkouts timed out on cold nodes** after their charge had begun, and were refunded. The libraries' first calls seem to be the cause, which was not proved. The manual advises a call in `main`.

An answer in Brotli still stalls, with a reason that names the mend. `RestoredWorkersTest` now takes workers' steps through a seeded split, deploy and restore, and found nothing.
