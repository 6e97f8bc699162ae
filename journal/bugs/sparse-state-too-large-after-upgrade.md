# A sparse state of 95 KB passed the limit of 1 MiB after the upgrade

**Found** by an independent tester, on 4ec47153. 8,000 mostly null records under `@JsonInclude(NON_NULL)` became 1,094,903 bytes, and every write got 500.

**Cause and fix** are those of [the refused nulls](omitted-null-refused-after-upgrade.md). A list's items leave out their `@Nullable` nulls, so this state is as small as it was.
Any other value that reaches its limit, which is 64 KiB for a command's result, is written as 0.2.0 wrote it.

**On the way.** Each absent field parsed the initial state anew, which is quadratic for a sparse state whose initial one is as large. One read now makes one copy.

**Cost.** Below the limit, zeros, empty values and the nulls in a state's maps are still written out.

**Test.** `OmittedNullsTest.aSparseStateThatWasWithinTheLimitStaysWithinIt`, `soIsAnythingThatWouldPassTheLimit` and `aCommandsResultHasTheLimitOfAStep`.
