# The sink made dead letters of times in annotated messages

**Found by** an independent tester, whose handler took a `Timestamp` as a `long` in a record with `@JsonNaming`. 0.4.0 delivered it.

**Cause.** The sink sent text unless the OpenAPI description said "number". The description calls an annotated record any JSON, so each gap in it broke a working pipeline. This was the second break from one change.

**Fix.** The burden of proof is reversed. A time stays Connect's number, as in 0.4.0, unless the description says that the field takes only text. Such a field refuses every number, so a gap can't spoil a record that 0.4.0 delivered.
That alone would have left an `Instant` under `@JsonNaming` refused, so the description also lists, as `x-fields`, the fields of a record whose annotations don't change how values are read.

**Cost.** An `Instant` in a sealed interface's record, or in one with a format of its own, still got a number. [A later fix](sink-gives-time-in-wrong-unit.md) describes those.

**Test.** `DeclaredFieldsTest`.

A creator that is a second constructor was still overlooked (`sink-refuses-constructors-times`, from another independent tester). It now counts as a format of the record's own, and the same test has it.
