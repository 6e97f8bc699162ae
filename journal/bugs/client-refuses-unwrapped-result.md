# The Java client misread or refused results that 0.2.0's client read

**Found** by an independent tester. A result with `@JsonUnwrapped` threw after its command had taken effect, and blamed a migration. A component with a type tag came back as a map.

**Cause.** To [notice renames](client-reads-migrated-value-as-zero.md), the client had taken over the store's record readers. Those only have to read what can be stored, and a result need not be.

**Fix.** Answers are read by Jackson's own readers again. `AnswerRecords` adds only the value of an absent field, and the check for a rename. That check now asks what this build would itself write,
so an unwrapped, ignored or derived field can't set it off. The test kit reads through the same method.

**What is left.** A field that is left out by an annotation on the *enclosing* record's component reads as an added one, so a string is empty where 0.2.0 gave null.

**Test.** `JacksonTypesTest` reads a table of ordinary types both with the client and with the plain mapper that 0.2.0's client used.
