# Records as keys were written one way and read another

**Found by** an independent tester, as `map-keys-are-misread`, which [the fix for such keys](record-keyed-map-is-unreadable.md) had made, and `key-with-creator-is-misread`, which it had left.

**Cause.** That fix guessed from a record's constructors whether the application spelt the key itself. It could not see a reader on the map's field, and took any constructor from a string for one.

**Fix.** The writer decides. A record that declares `toString()` is left to Jackson, as in 0.4.0. Any other is its JSON.

**Left.** A record whose own `toString()` its string constructor does not undo is still misread by the Java client. So is one whose `toString()` is declared `final`, beside a reader on the field.

**Test.** `CompositeKeysTest`.
