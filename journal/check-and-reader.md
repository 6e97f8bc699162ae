# Holding the upgrade's check to the reader

The check compares shapes without code, and the reader runs code without the old shape. They are two definitions of one rule, and four bugs came of their differences.

## Why there are still two

The directory must judge a build whose classes it does not have, against builds that no longer exist. So the check can't call the reader. `AcceptedChangesTest` ties them instead: it draws a type and a change to it, and if the check accepts the pair, every drawn value must read back with its meaning and be storable again, as a state, an entry and a message. `Meanings` is written from the manual.

The types are built from generic records, so nothing is compiled, and 120,000 pairs take about 20 s.

| it found | mended in |
| --- | --- |
| `byte[]` to `String` or `Object` gives Base64. | The check |
| `Long`, `Byte` or `Year` to `Object` gives an `Integer`. | The check |
| A sorted container whose members become trees can't be read, and one whose constants become `Object`s is reordered. | The check |
| Members of a set, or keys, become equal as JSON, or when one of two optionals goes. | The check |
| A map whose keys go from `Void` to `Boolean` changes its form. | The check |

Reading the code for the test's model gave three more, which were mended before it ran: a sorted set in a plain `Set` whose members become optional, a tree's null that becomes optional, and constants or times that become a sorted container's strings.

A first rule guessed that a `JsonNode` can take anything. It can, except where a container compares its members. Two reports were the test's own fault: `BitSet` drops trailing zeros, and arrays are keys by identity.

## Defaults

An absent field gets its value at every read, so that value is part of the stored data, though it lives in the build.

| option | verdict |
| --- | --- |
| Store the first default in the directory, and give it to every reader | No refusals, but every read would depend on a node's copy of the agreement. |
| Put the default in the shape's id | Every id would change with this release, and a rollback is recognised by its ids. |
| A new field of the manifest | 0.6.0 reads an announcement strictly, and would refuse it. |
| **Notes beside the initial state's paths, compared with the running builds** | Chosen. 0.6.0 passes over them, and no history is needed. |

A hash of a default's whole JSON would refuse a default whose record gains a field, so each place within it has its own. A zero has no note, so most manifests are as they were. A null has one, since [a tester found that they differ](bugs/widened-field-changes-default.md). A restart has no check, so [each shard also keeps a state's first values](bugs/setting-changes-stored-states.md).

An initial state may come of the clock, and then no two nodes report the same manifest. So a build's identity leaves the notes out.
