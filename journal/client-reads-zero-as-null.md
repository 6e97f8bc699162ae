# The Java client read an omitted `Long` 0 or `Boolean` false as null

**Found** by an independent tester, on a real node, under `@JsonInclude(NON_DEFAULT)`.

**Cause.** The client knew only of omitted strings and collections.

**Fix.** A boxed primitive that is not `@Nullable` is read as its zero.

**Cost.** A null in such a field is omitted too, and is now read as zero.

**Still open.** An omitted `Date` of 0, nil `UUID`, empty tree or wrapper of `""` is read as null. There, a stray null is likelier than the empty value, and the answer does not say which it was.

**Test.** `JacksonTypesTest.anOmittedZeroIsReadAsZeroEvenIfItIsBoxed`.

**Taken back.** That cost was a regression, so this bug is open again and its test is expected to fail. See [client-reads-null-as-zero](client-reads-null-as-zero.md).
