# Records as keys were written one way and read another

**Found by** an independent tester, as `map-keys-are-misread`, which [the fix for such keys](record-keyed-map-is-unreadable.md) had made, and `key-with-creator-is-misread`, which it had left.

**Cause.** That fix guessed from a record's constructors whether the application spelt the key itself. It could not see a reader on the map's field, and took any constructor from a string for one.

**Fix.** A record that declares `toString()` is left to Jackson too, as in 0.4.0.

**What failed.** I first had every other record spelt as its JSON, even one that Jackson can make from a string. A second tester showed that clients who send such a key as `A:12` then got 400 (`key-with-parser-is-refused`), so that is undone. `odd-values-come-back` then showed a sealed variant of one string spelt as its tag. I blamed my own change, and undoing that did nothing: the first fix had taken the first field of its JSON. Such a key is now its whole JSON.

The guess was [later replaced](key-with-creator-is-misread.md).

**Test.** `CompositeKeysTest`.
