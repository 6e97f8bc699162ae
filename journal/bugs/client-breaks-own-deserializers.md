# The Java client could not read a type whose deserializer calls `readValueAsTree()`

**Found** by an independent tester. Every such result or state threw `UnsupportedOperationException`. 0.2.0 read them.

**Cause.** The client made its parser by hand, for the sake of wider limits, and with no mapper behind it. The test kit's `call` and `state` made theirs another way, and so hid the fault.

**Fix.** The mapper for answers is built on the factory with those limits, and makes its own parsers. The test kit reads through `AnswerJson.value`, as the client does.

**Test.** `JacksonTypesTest`, with `Money` and `OwnReaders`.
