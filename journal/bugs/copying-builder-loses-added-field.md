# A builder that copies itself kept only some added fields

**Found** by an independent tester, by reading. A unit test then showed it.

**Cause.** Each copy of the builder had skipped fields of its own, and those of the last replaced the others' on the built value.

**Fix.** They are merged. It costs nothing.

**Test.** `IgnoreUnknownTest.whatEachOfSeveralBuildersSkipsIsKept`.
