# The Java client read a null `Long` or `Boolean` as 0 or false

**Found** by an independent tester, on a real node, under `@JsonInclude(NON_DEFAULT)`: no limit became a limit of 0. It was a regression from 0.2.0.

**Cause.** The answer omits both null and zero, and the fix for [client-reads-zero-as-null](client-reads-zero-as-null.md) guessed zero.

**Fix.** That fix is taken back. An omitted boxed primitive is null, as in 0.2.0.

**Cost.** A boxed zero or false was read as null again, until [the node wrote it out](client-reads-zero-as-null.md).

**Test.** `JacksonTypesTest.anOmittedNullIsNotReadAsZero`.
