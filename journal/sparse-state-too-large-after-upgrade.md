# A sparse state of 95 KB passes the limit of 1 MiB after the upgrade

**Found** by an independent tester, on 4ec47153. **Still open, with no attempt.** 8,000 mostly null records under `@JsonInclude(NON_NULL)` became 1,094,903 bytes, and every write got 500.

**Cause.** The same as for [the refused nulls](omitted-null-refused-after-upgrade.md): every field is now stored, and the limit counts those bytes.

**Test.** `OmittedNullsTest.aSparseStateThatWasWithinTheLimitStaysWithinIt` is expected to fail.
