# The Java client refused free-form values that 0.4.0 sent

**Found by** an independent tester. An array or a record in a `Map<String, Object>` was said to be masked, and a tree with `putPOJO` threw Jackson's exception.

**Cause.** [The check for masks](java-client-sends-masked-field.md) hashed such a value by its `toString()`, and compared that with the hash of its JSON.

**Fix.** In that check, a value with no declared type stands for its JSON. A record there is checked by its own class, so a mask is still refused. Stored hashes are unchanged.

**Cost.** Such a value is written once more. Masks inside a tree, an `Optional` or an ordinary class in such a place are not looked for.

**Test.** `WholeValuesTest.aFreeFormValueIsSentAsItsJson`.
