# After a rollback, the feed gives a field that a method of another name had masked

**Found by** an independent tester (a model), who tried the fix of [feed-leaks-deep-hidden-field](feed-leaks-deep-hidden-field.md).

**Harm.** The feed gave a PIN as `****`. After a rollback the same entry gave it in clear, which no build had done.

**Promise.** `docs/finding.md` says that a lacked field is given only "if the last build that had it showed every part as it is stored".

**Trigger.** A deploy adds the component `pin` to a state, with `@JsonProperty("pin") String maskedPin()`, and is rolled back.

**Seen** in 2 runs of 2, and in one at 929b5a6eb. It passes on 0.6.0, and if the component's own accessor does the masking.

**Cause** (read). `ShownFields.leavesBare` looks only at the members that have the component's name, and at its constructor's parameter. `isBare` looks at every member, but is asked only of the types inside a field, and not of the record that holds it.

**Siblings** (shown by calling `StateReader`, and not on a node). `@JsonGetter("pin")` leaks in the same way. So does `WRITE_ONLY` on a parameter of a static `@JsonCreator`. Where the whole record was lacked, the masking method and the creator leaked nothing.

**Fix.** `DisplacedFields` asks Jackson which members it writes. A component that is not among them is not bare, unless it hides itself, which the older rules judge. If Jackson can't describe the record, none is bare. Distrusting every record with an annotated method was rejected, since one computed property would drop all its fields from the feed. The siblings were not run again.

**Cost.** One introspection for each record class. What an earlier build has already recorded as shown is not corrected.

**Test.** `LackedFieldsTest.soDoesOneThatAMethodOfAnotherNameMasked`. The script now passes.
