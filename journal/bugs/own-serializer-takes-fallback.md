# An older build stored its fallback over a newer constant in a field with its own serializer

**Found** by us, as what [an earlier fix](field-fallbacks-erase-newer-values.md) left.

**Cause.** The guard must let the fallback itself through, and did not know how such a field spells it. So any `@JsonSerialize` turned the guard off.

**Fix.** When a stored text gives the fallback, the field's serializer or converter is asked to write that constant (`FieldSpelling`). If it writes another text, the turn waits for the newer build.

**Cost.** One or two calls of that code for each fallback that is read in its spelling. As for other fields, retiring a constant into the fallback takes a migration.

**Two regressions**, found by an independent tester. The fallback itself could not be stored in an `Iterable` or a map's entry with `contentUsing`, which Jackson gives no content type,
nor in a class with a builder, whose setter lacks the getter's annotation. A field that is not of the constant's type now counts as holding items, and a builder's field is looked up in the class that it builds.
`FallbacksTest.aBuiltClassStoresItsFallbackAndTakesNoOtherConstantForIt` and the one after it show them.

**Still open.** Code that writes a whole list or map can't be asked about one item. Nor can code that throws outside its record, or never writes the same text twice.
Waiting there would keep the fallback itself from being stored, which works on 0.2.0, so such a field takes the fallback.

An independent tester found two shapes in which a field with its own serializer still can't store the fallback itself, though 0.2.0 could. The turn fails, and nothing is lost.
One is a setter that a builder inherits: Jackson names only the base class, which several builders may share, so a table of built classes by builder could give another class's spelling.
The other is a `@JsonValue` wrapper with a delegating creator, whose delegate is not told of the outer field's annotations.
`FallbacksTest.soDoesAClassWhoseBuilderInheritsItsSetter` and the one after it are expected to fail.

**Test.** `FallbacksTest.aFieldWithItsOwnSerializerTakesNoFallback` and the two after it. `norDoesASerializerOfAWholeList` is expected to fail.
