# The sink gave milliseconds to a time that reads seconds

**Found by** an independent tester. An `Instant` with `@JsonFormat(shape = NUMBER)` was stored a thousand times too far from 1970. One in a sealed interface's record, or beside any field with a format, was refused. So was every `java.util.Date`.

**Cause.** The description listed a record's fields only if all its annotations were on a short list, and the sink sends Connect's number wherever it knows nothing.

**Fix.** `SentForms` asks Jackson's own reader for a class's fields and variants, and tries each time's reader on the number 1 to learn its unit. The description has the result under `x-form`. The sink follows the value's tag, and sends text, seconds or Connect's number.

**Cost.** A larger description. A field with the application's own deserializer still gets Connect's number, as in 0.4.0.

The test also showed that a node refused every message with a plain record under `@JsonUnwrapped`, since `StrictRecordReader` could not unwrap. It now hands that to Jackson's reader, and a field with a prefix is required like any other.

**Tests.** `DeclaredFieldsTest`, and `WholeValuesTest.anUnwrappedRecordIsSentAndNeedsEveryField`.
