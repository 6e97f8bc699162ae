# Packages, and the search for code to delete

## The problem

`skald-model`'s classes were under `dev.skald.core`, so a name did not say which module held it. `core.context` had 32 files for clocks,
batches, digests and the containment of users' code. Four other packages had 44 to 50 files. The source of the `skald-*` modules had also
grown from 95,642 lines to 123,648, blank lines and comments included, in a release that was meant to shrink it.

## Packages

Each was cut along a layer: a group of classes that the rest of the package uses, and that uses none of the rest, or the reverse.
`BoundariesTest` refuses cycles, so it now keeps those layers apart. The price is that members used across a cut became public, including the
fields of `node.storage.rocks.Database`.

`core.replication` has 39 files and was left whole. Only six of its types are public, and a cut would open Raft's state to the rest of the core.

## Code to delete

We guessed that the replaced designs had left much behind. They had not.

| Search | Found |
| --- | --- |
| Methods and fields that no bytecode of the source uses | Five methods, a constructor, two fields, and one class that only tests used |
| Methods with the same body but for names | Three helpers worth sharing in the source, and two in tests |
| Runs of eight or more like lines | 183 pairs, 159 of them alike only in shape. Those that we read were mostly two builds of one test application. |
| Names in comments and docs that no code has | None of ours |

Together these came to about a hundred lines. The readers of old formats have 3,055, and must stay. So the size is that of the features, and
only dropping one would change it.

## Libraries

- Jackson 3.3.1 reports a number such as `1e99999999999` as a syntax error, where 3.3.0 threw `NumberFormatException`. The client's error then
  lost the field's name, until `Problems` knew both.
- Surefire 3.7 and the source plugin 3.5 need Maven 3.9. The second runs only with `-Prelease`, so try that after raising a plugin.
- RocksDB stays at 11.8.1. Version 11.14 has no `setWriteGlobalSeqno`, so ingestion has changed, and
  [our assumptions](library-assumptions.md#rocksdb) need checking against its source first.
