# With `@JsonInclude`, an added field was null whatever `@Added` or the initial state said

**Found** by an independent tester.

**Cause.** An absent field meant two things, omitted or added since, and the reader always chose the first.

**Fix.** States and collections' values are stored with every field, and the [seal](document-with-version-field.md) says so. There, an absent field has been added. Clients still see what the annotation asks for.

Messages, inputs and values from earlier releases stay ambiguous. Writing every field of an input would change its fingerprint, and with it the keys of calls repeated after a restore. There, a field that is not `@Nullable` takes `@Added`
or the initial value under `NON_NULL`, and any other has the omitted value, since a stored zero must not become the opening balance. `@Added` on such a field is refused at start-up.

Giving those fields all the rules for added ones would turn an omitted null in an ordinary message into an empty string, and the read-back would then refuse the message.

**Cost.** A null that 0.2.0 omitted from a state, in a field that is not `@Nullable`, now reads as the initial state's value. Nothing stored tells it from an added field.

**Test.** `StoredValuesTest.jsonIncludeDoesNotHideAnAddedField` and `aMessageKeepsTheNullThatItOmitsAndCannotMistakeItForAnAddedField`.
