# The sink makes dead letters of times that a constructor takes as numbers

Found by an independent tester. It is a regression: the plugin of 0.4.0 delivers such records.

**Harm.** After the plugin is upgraded, every record of a working pipeline becomes a dead letter, and the task runs on.

**Promise.** `docs/kafka.md`: the fields of a record with a format of its own get Connect's number.

**Trigger.** A message has an `Instant`, and a `@JsonCreator` constructor that takes it as milliseconds. The record's field is a Connect `Timestamp`.

**Cause.** `Schemas.hasOwnFormat` does not look at constructors, though `keepsValues` does. So the record is described by its components, and the sink
sends text. `DeclaredFieldsTest` has only a static creator.
