# The Java client lost a record that was unwrapped inside a prefix

**Found by** us, while trying to break [another fix](absent-unwrapped-record-is-misread.md). If a record is `@JsonUnwrapped` with a prefix, and itself unwraps a record, the client read the inner one as null or as a record of nulls. So did 0.4.0.

**Cause.** Jackson writes the inner record's fields without the outer prefix, but looks for them with it.

**Fix.** `NestedUnwrapped` makes the client throw.

**Rejected.** Writing the prefix would rename fields that other clients read today. Reading without it would rest on a fault of Jackson's, whose version may differ between a client and a node.

**Test.** `WholeValuesTest.oneThatIsUnwrappedInsideAPrefixIsNotLost`.
