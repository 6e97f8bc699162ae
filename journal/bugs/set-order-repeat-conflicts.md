# A repeat of an equal value got 409

## How it showed

An independent tester repeated a payment and a saga's start, each with a `Set.of`, from other JVMs. Most repeats got 409, "had no effect",
though the work had been applied.

## Cause

A repeat was recognised by a hash of its raw JSON, and each JVM gives such a set another order. The same hash fed the keys of outside calls,
so a purchase that was repeated after a restore could also be charged again.

## Fix

When the hashes differ, `RequestBody` reads the first body back and compares the two as values of the present build. The first body is in
the journal, or in a running saga's rows. In format 3 a remembered answer points to its journal entry. Without that pointer, as for what
earlier releases stored, up to 8 MiB of the object's journal is searched. This serves calls, starts and signals from any client.

The keys of outside calls now come from a hash that ignores the order of arrays, nulls and empty arrays. Its form goes with the shard's
secret, so an older backup still gives its own keys.

What is left: once the first body is gone (a short journal retention, a deleted object, a purged saga), only the same JSON counts as a
repeat. And after a restore, the calls of a `plan.each` over a set are numbered in the order of the repeat. Both were mended later: see
[the first](repeat-conflicts-once-first-body-is-gone.md) and [the second](set-order-swaps-call-keys.md).

## Cost

About ten bytes in each remembered answer. A call with a key reads its object's row once more. A true conflict now reads the journal, and a
body that is both different and invalid gets 400 in place of 409.

## Test

`SameValueTest`: `theSameValueGetsTheFirstAnswer`, `anotherValueConflicts` and `theFirstBodyIsFoundHoweverBusyItsObjectHasBeenSince`.
`RestoreTest.aRepeatWhoseSetIsInAnotherOrderGetsItsOldKey` shows the keys, and `BodyDigestTest` pins the hashes.

## On the way

Sorting sets in the client was suggested. It would have made new clients conflict with the keys that old ones had stored for a `HashSet` of
strings, and done nothing for other languages. The next design stored a second hash that knew the declared type. Then came [a repeat after
an added field](repeat-after-added-field-conflicts.md), which no stored hash can foresee.
