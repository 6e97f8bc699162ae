# Placing keys by prefix

## The problem

A checkout waits for six commits and six hops in a row, and twelve hosts 3 ms apart had a median of 70 ms. Two commits and two hops are
only there because the saga and its wallet have different keys. [Equal keys already share a shard](own-messages.md), but a customer has many checkouts.

## Who knows that a type is placed by prefix

An address's hash followed from its bytes, and about 130 places make or read one with no application at hand: splits, sweeps, restores and frames among them.

| option | trouble |
| --- | --- |
| A mark in the key, as Redis's `{tags}` | Any text is a valid key, so keys that are already stored would move. Not built. |
| Look the type up wherever a hash is made | A look-up for each address that is read. A build that has dropped the type would split its rows wrongly. Not built. |
| A mark in the type's name | The least code, and even untyped clients agree. But it shows in every URL, scope, topic and generated type. Not built. |
| **A mark in the address's bytes** | Chosen. Only the few places that make an address from a type and a key ask the application. |

The mark is a byte 0xFF after the type's name, which no text encodes to, so no client can send one. Other types keep their bytes and hashes.
A node that lacks a new type can't mark its requests. So the leader checks the mark and answers 429, or there would be two objects under one key.
The Kafka connectors and the command line have no application, and may pay one hop.

## The low ten bits stay the key's own

The first plan gave all of a prefix's keys one hash. But resident sagas and steps' keys are in tables by hash, so a busy prefix would have made one long chain.
With ten bits from the whole key, a boundary between shards can cut a prefix: one in a million for each shard. That costs only time.

## Changing a placement

The directory keeps each type's first placement in its agreement, which every node saves. So one comparison serves a node's start, a new
node's first heartbeat, the upgrade check and a restore. It refuses for any type that the cluster has run, whether or not that has rows: a saga's used ids stay for ever, as
hashes that don't show their type, so "has no data" can't be proved.

That missed 0.1.0, which kept no list of types. An independent tester upgraded such a cluster to a build with a prefix, and the directory took that for the
type's first placement, so its objects were out of reach for good. Now a build with any prefix stops before it would migrate a shard.

## Measured

Simulated, one seed, half a second of load: `bin/simulate --peak 12 --round-trip 3000`, with and without `--prefixed`. Waits are beyond the provider's time.

| load | median, ms | with prefixes | p99, ms | with prefixes |
| --- | --- | --- | --- | --- |
| 6,000 checkouts a second, one loop a host | 75 | 51 | 114 | 103 |
| 25,000 checkouts and 200,000 events a second, three loops | 87 | 59 | 143 | 101 |

The median fell by 32%, where choosing keys by hand had suggested 37%. The stock's shard still costs its two commits.
