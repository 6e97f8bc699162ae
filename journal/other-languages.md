# Clients for TypeScript and Python

## The problem

A marketplace's web tier is rarely Java. An independent tester who tried Skald from TypeScript and Python wrote retries and failover twice,
and found that types generated from the OpenAPI description rejected valid programs: it lacked `Prefer` on a saga's GET, `decided`,
batches, scans and the feed. Retries written by hand are where double charges come from, since "no effect" needs Skald's own word on
every attempt.

## What the clients keep of the Java one

They keep every rule that decides an answer: one key for all attempts, errors told from a proxy's by their exact form, doubts that last through
the caller's own repeats, and type hashes. One pytest suite sends the same scripted faults to all three, each behind a small driver process.

They leave out what only saves time: the WebSocket, routing to leaders, and batches that form by themselves.
At first they also waited 6 s for a silent host. Now each open request watches its node, in ticks of 200 ms. Python runs each attempt on a thread of its own for that,
since shutting a socket from outside would need urllib3's internals, and would not end a connect.
The last has a price. With one of three nodes paused for 11 s, a caller that made deposits one after another lost 6.0 s once, in both languages,
and every balance was exact. A blocked urllib3 read can't be given up from another thread without reaching into its socket, and we wanted one rule in both clients.

Keys are wholly random, where Java's are a prefix and a counter. Python's web servers fork, and two workers with one counter would each take
the other's answer for a repeat's. For the same reason the Python client keeps its connections by process.

## Types

| choice | why |
| --- | --- |
| A small generator in each package, and not a general one | JavaScript must know at run time which numbers are `long`s, or a balance is a `number` on most days and a `bigint` on some. Types alone can't say that. The schemas have only a dozen forms. We built no other option. |
| The built-in JSON, with long numbers passed through as marked strings | Node 20 shows no number's source text. The mark is half a surrogate pair, which Skald never sends or accepts. |
| A `number` beyond 2^53 is written with an exponent | It may have been rounded already. A node takes that form as a double and refuses it as a long, so the writer needs no schema. |
| undici's pool, and not `fetch` | `fetch` resolves the keys `.` and `..`, even when they are escaped. A pool's connector also shows for certain that a connection never opened. |
| urllib3 and msgspec | urllib3 tells a failed connect from a broken exchange. msgspec reads and writes a `Decimal` as a number. It writes NaN as null, which a nullable field would accept, so the client checks for that. |

A saga's type argument is erased, so `Saga.returning` declares its result. The clients read it in a call of its own, as Java's does, since a saga of an earlier plan
may have another result, and its status must still be readable. A node hashes a result by its own class, so a list or an interface can't be declared.

An independent tester found that both clients threw at a null that no annotation had declared, though the call had taken effect. A NaN did the same.

| option | outcome |
| --- | --- |
| The node refuses to answer with such a value. | It breaks ordinary Java programs, and states that are already stored. |
| Every reference is nullable in the generated types. | True, but each use of a field needs a check, and a state no longer has the type of the message that it came in. |
| **The description allows all that a node may answer. Types follow the declarations, and the clients let a null through.** | Chosen. It is what Java's callers have. The description has each answered record twice. |

msgspec can't let a null through a type that lacks it, so Python also has a check of its own. Used for every answer, it took 29.7 ms for 10,000 small records,
against msgspec's 1.3 ms. So it reads only what msgspec has turned down.

Wrong guesses:

- Python first had TypeScript's `call(handler, key, message)`. mypy could not infer a `TypedDict` from a dict literal beside the handler, and rejected all nine
  such calls in the example and the driver. Now the handler takes its message: `call(handler(key, message))`.
- The description first said that an event answers `null`. A real node answers `{}`. So the test makes every described request of a real node, and fails on any field that is not described.
- A fault test expected the Java client's calls to reach a mock in order. Its batches may overtake each other, and only a real node turns the early one away.

## Speed

`clients/tests/timing.py` ran the clients in turn against one real node, all on three cores of a busy machine. Each figure is the median
of five rounds in milliseconds, with the range. They include the driver's own work.

| work | Java | TypeScript | Python |
| --- | --- | --- | --- |
| One small write | 1.69 (1.31 to 1.85) | 1.27 (1.09 to 1.40) | 1.38 (1.32 to 1.40) |
| One small read | 0.65 (0.49 to 0.65) | 0.33 (0.26 to 0.35) | 0.47 (0.37 to 0.52) |
| 10,000 writes in batches | 122 (89 to 125) | 131 (124 to 153) | 151 (132 to 163) |
| A map of 50,000 longs, there and back, at first | 144 (98 to 238) | 363 (311 to 469) | 125 (113 to 183) |
| The same, after the changes below | 139 (110 to 172) | 288 (219 to 310) | 102 (89 to 137) |

The worst gap was TypeScript's large value. Python gained 18% between those two runs with no change, so the parts' own times are the better evidence:

| part | before | after | change |
| --- | --- | --- | --- |
| Writing | 81 | 51 | A `bigint` that fits a `number` needs no mark. |
| Parsing and converting | 155 | 89 | A parsed map is converted in place, and not copied. |

The built-in writer and parser alone take about 60 ms on that map, and the driver takes about 100 ms to build and compare it. So most of the gap
that is left is the cost of a JavaScript object with 50,000 keys.
