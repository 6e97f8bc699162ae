# Common HTTP and plain JSON

A checkout is one HTTP/1.1 request from a client and one to the payment provider. Netty, routing, tokens, meters and their JSON cost
about 90 CPU-µs of it, besides system calls, and the budget is 16. The work below cut that by nearly half, so the budget is missed.

## One rule, three times

A short path takes only input whose meaning is beyond doubt. It refuses nothing: whatever it declines goes to the library, which
decides it and words the error. A generated test compares the two.

| short path | takes | otherwise |
| --- | --- | --- |
| `RequestDecoder` | A whole head of up to 4 KiB in printable ASCII, with at most one plain length. The body may come later. | Netty's decoder |
| `ResponseDecoder` | A read that is exactly one such response. | Netty's decoder and aggregator |
| `PlainReader`, `PlainWriter` | Records of strings, whole numbers, booleans, enums, lists and `Optional`, with none of Jackson's annotations. | Jackson's data binding |

A pipelined request always goes to Netty, so the rules and bounds of pipelining needed no change. Requests to services are written
as bytes. Each loop lends one 2 KiB buffer to its connections without TLS. A time-out of over a second gets a timer only if its
request is still open at the next review. Those three were not measured apart from the decoders.

## What each gained

All figures are from a machine with more runnable threads than cores. For the first table, one loop called another over 2,500
connections, with bodies of 200 bytes, the real routes and a core that echoes. The builds ran alternately.

| user CPU-µs a request | before | after |
| --- | --- | --- |
| Server (03de0df9) | 6.5, 6.6, 6.3 | 4.5, 5.2, 4.9 |
| Caller (ab3a7967) | 11.0, 12.4, 11.1 | 6.6, 7.4, 7.2 |

The kernel took a further 10 to 13 µs on each side, before and after.

| ns in a tight loop (9c107125) | before | after |
| --- | --- | --- |
| Read a cart of three lines | 1,150, 903, 1,078 | 867, 751, 1,003 |
| Read the provider's receipt | 496, 463, 462 | 206, 186, 213 |
| Write a charge | 275, 209, 223 | 121, 119, 131 |
| Write one word of an answer | 116, 119, 148 | 35, 29, 35 |

A tight loop hides most of the cost. Below are single profiles of three nodes at 3,000 checkouts a second, on one core each. Their
compilers were still busy, and the engine also changed between the two. Each package includes the library code that it calls, but no
socket calls.

| CPU-µs a checkout | before | after |
| --- | --- | --- |
| `node.outbound` | 42.7 | 17.9 |
| `core.json` | 29.8 | 13.0 |
| Netty's reading and decoding, and `node.http` | 30.3 | 20.0 |
| Routes, tokens, meters, `core.request` and header checks | 14.1 | 13.0 |
| **All** | **117** | **64** |

Jackson calls a record's constructor through `invokeWithArguments`. For the receipt, that alone took 7 µs in a node, though the whole
read takes 0.5 in a loop.

## What it cost elsewhere

| | before | after |
| --- | --- | --- |
| Bodies of 500 KB: the server's CPU-µs | 315 to 405 | 290 to 346 |
| TLS, builds run side by side | 17.7, 20.9 | 16.9, 19.2 |
| TLS, builds run alternately | 17.2 to 18.7 | 19.5 to 19.8 |
| HTTP/2 with TLS, six pairs side by side | 14.9 to 17.2, mean 16.0 | 14.0 to 17.9, mean 16.6 |
| Read a cart of 1,000 lines, µs, on separate cores | 115 to 117 | 102 to 152 |
| The same, four pairs that each shared one core | 478 to 542 | 445 to 493 |
| Batched events: nodes' CPU-µs, one short run, with the engine's changes too | 130 | 140 |

The noise could hide a loss of a few percent. The first `PlainWriter` took twice as long as Jackson for 100 KB of accented text, so a
value with a long string is left to Jackson. The first `PlainReader` declined a `long` in quotes, and parsing twice made such a cart
1.6 to 1.9 times slower. It now reads those.

## What fuzzing taught

- After a 101, Netty treats the rest of a connection as another protocol. The short path went on reading responses, and case 942 of the
  generated test showed it.
- Jazzer ran two million inputs from an empty corpus and found nothing, but none of the 871 that it kept had taken a short path. With one
  seed each, 205 of 1,908 do, and a million more inputs found no difference. The generated tests assert how many cases took it.

## What is left

The profile is flat. Much of it is in first touches of each connection's objects, which suggests cache misses in Netty's channel and
pipeline. Removing those would need a transport of our own, which we did not try. The token check and the meters each take about 0.3 µs
in the two-loop test, so they were left alone. Storing values (`core.value`, 22 µs in the second profile) and hashing a request (4.7) are
spread over method handles and were not changed. Chunked responses, and those whose body comes in a later read, still go to Netty.
