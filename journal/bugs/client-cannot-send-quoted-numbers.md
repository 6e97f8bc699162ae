# The Java client can't send a number that is annotated to be written as a string

**Found** by an independent tester, on a real node. A message with `@JsonFormat(shape = STRING)` or `ToStringSerializer` on a number always gets 400, on 0.2.0 too. Nothing is applied or lost.

**Cause.** The client writes by the annotation, and a node takes no quoted number from a client.

**Still open.** Two remedies were weighed, and neither was built. A node that took such a numeral would need an exception to the promise that a quoted number gets 400.
A client that ignored the annotation would break a message whose own creator or deserializer expects the text, which works today. Its writer also stores some messages, whose bytes must not change.

**Way round.** Declare the field as a `String`, or leave the annotation off messages.

**Test.** `JacksonTypesTest.aNumberThatIsWrittenAsAStringCanBeSent` is expected to fail.
