# With `ignoreUnknown`, the Java client read a migrated balance as 0

**Found** by an independent tester, on real nodes: 500 cents were read as 0 once `euros` had been renamed to `cents`.

**Cause.** The client notices a rename in a problem handler, which Jackson does not call for a type that ignores unknown fields.

**Fix.** The annotation is hidden from the client's mapper, as it is from the store's. An unknown field alone is still passed over.

**Cost.** Such a record now fails, like any other, on an answer that both lacks one of its fields and has an unknown one.

**Test.** `JacksonTypesTest.andInOneThatIgnoresUnknownFields`.
