# A plain record could not hold a list of a class with its own deserializer

**Found** while writing a test for [another bug](text-class-fallback-erases-newer-constant.md): making the codec threw a `NullPointerException`.

**Cause.** A client's list may hold no null. For a list that is no property, Jackson words that refusal from the items' `handledType()`, which a bare `ValueDeserializer` leaves null. `RecordReader` gave it no property.

**Fix.** It gives one in that case. It costs nothing.

**Test.** `FallbacksTest.butItsFallbackItselfIsStored`.

**Later,** an independent tester found that a handler whose result is such a list still stopped the node at start-up. So did a bare map, set or array, and a subclass of a list.
The property also let null items through, since it did not ask for them to be refused. `OwnItems` now gives every such container a property that does, wherever it is. `OwnItemsTest` shows both.
