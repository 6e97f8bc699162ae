# After a rollback, a null that 0.2.0 had omitted comes back as the initial value

**Found** by an independent tester, on real nodes. A customer who had spent a coupon on 0.2.0 had it again, after Skald was upgraded and the application was rolled back past the field and forward again.

**Cause.** Under `@JsonInclude(NON_NULL)`, 0.2.0 stored the null by leaving the field out. The older build can't know that the field exists, and adds the [seal](json-include-skips-added-value.md), which says that nothing
was left out. The newer build then takes the field for an added one. By reading, `NON_DEFAULT` does the same to a zero or a false.

**What could not work.** No mark in the value can settle it. The same build writes the same bytes whether the field was omitted before a rollback or is added next year. Never sealing would bring back the bug that the seal mended.

**Fix.** The directory knows which it is, from its history of builds' fields. It lists in the agreement each shape of a state that has all of them. A state that was read without a seal gets one only from a build that is on that list.

Records that have no shape needed [a second list](rollback-revives-field-of-annotated-record.md).

**Cost.** If a field is removed without a migration, states from 0.2.0 stay unsealed, and are read as that release read them. 0.2.0 recorded only a state's own fields, so one inside a nested record is known only if its build has also run on this release.

**Test.** `UnknownFieldsTest.aFieldThatAnEarlierFormatOmittedIsStillNullAfterAnOlderBuildsTurn`, and `SchemaTest.aStateHasEveryFieldOnlyIfNoBuildHasHadMore`.
