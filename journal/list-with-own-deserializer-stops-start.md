# A plain record could not hold a list of a class with its own deserializer

**Found** while writing a test for [another bug](text-class-fallback-erases-newer-constant.md): making the codec threw a `NullPointerException`.

**Cause.** A client's list may hold no null. For a list that is no property, Jackson words that refusal from the items' `handledType()`, which a bare `ValueDeserializer` leaves null. `RecordReader` gave it no property.

**Fix.** It gives one in that case. It costs nothing.

**Test.** `FallbacksTest.butItsFallbackItselfIsStored`.
