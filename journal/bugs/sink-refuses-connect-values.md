# The sink made dead letters of Connect's times and maps

**Found by** comparing Connect's types with what clients must send.

**Cause.** The sink used Connect's `JsonConverter`, which writes a time as a number, and a map as a list of pairs unless its keys are strings. Skald refuses both.

**Fix.** `ConnectJson` writes each type as Skald reads the matching Java type. A key may also be an `INT8` or an `INT16`.

**Cost.** A handler that took a `Timestamp` as a `long` needs Kafka's `TimestampConverter`.

**Test.** `MessageReaderTest.timesMapsAndDefaultsReadAsTheMatchingJavaTypes`.
