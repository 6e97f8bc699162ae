# A tolerant sink with no dead-letter topic dropped records

**Found by** an independent tester. With `errors.tolerance=all` and `JsonConverter`, the sink committed past a record that was not JSON.

**Cause.** Connect drops what it can't convert before the task sees it.

**Fix.** That setting is refused without a dead-letter topic.

**Cost.** Such a connector must be configured anew.

**Test.** `ConfigTest.aSinkIsRefusedWithTheNameOfItsBadSetting`.
