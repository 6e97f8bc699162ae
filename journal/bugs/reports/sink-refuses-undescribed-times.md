# The sink still makes dead letters of times that 0.4.0's applied, if the message has a Jackson annotation

Found by an independent tester. **A regression:** 0.4.0 passes.

**Harm.** Once the plugin is replaced, every record of a working pipeline becomes a dead letter, while the task runs on and commits its offsets.

**Promise.** `kafka.md`: "Where the field is a number, it gets Connect's: milliseconds".

**Trigger.** Plain use. A schema has a `Timestamp`, and the handler takes it as a `long`, in a record with `@JsonNaming` for the topic's snake-case names.

**Cause.** The fix for `sink-refuses-times-it-took` asks the OpenAPI description. `Schemas.hasOwnFormat` describes such a record as any JSON, and `DeclaredFields.isNumber` takes "not described" for "not a number".
By reading, the same holds for `@JsonIgnoreProperties`, `@JsonAlias`, a sealed interface's records and an `OptionalLong`, and an `Object` silently gets text where it got a number.
