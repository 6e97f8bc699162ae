# The Java client refused a tagged record in a free-form value

**Found by** an independent tester. A message threw if its `Map<String, Object>` held a record of an interface with `@JsonTypeInfo`. 0.4.0 sent it.

**Cause.** The check that a message reads back as itself wrote the record with its tag. Inside a message, Jackson writes it with none.

**Fix.** The check takes either form. Each record must still read back as itself. A first try wrapped the value in a list, but Skald gives tags to the items of a list at the root.

**Test.** `WholeValuesTest.aTaggedRecordIsSentAsAFreeFormValue`.
