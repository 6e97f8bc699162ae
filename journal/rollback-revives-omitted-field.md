# After a rollback, a null that 0.2.0 had omitted comes back as the initial value

**Still open.**

**Found** by an independent tester, on real nodes. A customer who had spent a coupon on 0.2.0 had it again, after Skald was upgraded and the application was rolled back past the field and forward again.

**Cause.** Under `@JsonInclude(NON_NULL)`, 0.2.0 stored the null by leaving the field out. The older build can't know that the field exists, and adds the [seal](json-include-skips-added-value.md), which says that nothing
was left out. The newer build then takes the field for an added one. By reading, `NON_DEFAULT` does the same to a zero or a false.

**Considered, not built.** A value that was read without a seal could stay without one. Every field added to it later would then be taken for an omitted one, which is the bug that the seal mended, and a state without a seal
has no place for its version. A fix needs a third mark, which names the fields that the writer knew.

**Test.** `UnknownFieldsTest.aFieldThatAnEarlierFormatOmittedIsStillNullAfterAnOlderBuildsTurn` is expected to fail.
