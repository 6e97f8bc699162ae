# A `byte[]` may become a `String`, and then reads as Base64

**Found by** an independent tester (a model).

**How it showed.** A note that held "ring twice" read as "cmluZyB0d2ljZQ==" after a deploy that the check had passed.

**Cause.** `ShapeChange` let anything that is stored as text become a `String`, and anything become an `Object`.

**Fix.** Bytes stay bytes. A `String` that a `storeAs` converts is marked in its shape, and takes no other class's spelling. An `Object` takes only what it gives back in the same class. [The property test](../check-and-reader.md) found more of the kind.

**Not mended.** Values that such a deploy has already rewritten can't be told from real text.

**Test.** `AcceptedChangesTest`.
