# A request of over 1 MiB was repeated under another key

**Found by** an independent tester, on real nodes. After a deploy had given an `HttpAction` its own key, a body of 1.2 MB went under both.

**Cause.** Where only a digest was saved, the whole fresh request was sent, key included.

**Fix.** Only the body comes from the fresh request.

**Cost.** None.

**Test.** `RepeatedCallsTest.aBodyTooLargeToSaveIsRepeatedUnderItsFirstKey`, which failed before.
