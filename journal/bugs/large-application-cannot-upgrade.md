# `skald upgrade` refused every build of an application whose many messages held a large enum

**Found** by an independent tester, on real nodes. With 160 messages and 249 countries, the manifest had 1.27 MB, which no request may have.

**Cause.** The types share a number of lines for their shapes, but an enum that had begun wrote all its constants.

**Fix.** An enum whose constants don't fit is one line, of any kind. That also leaves room for the fields after it, which were not compared before.

**Cost.** The check does not see that such an enum has lost a constant. Work that holds one waits, and is listed.

**Test.** `StoredFormsTest.anEnumThatDoesNotFitLeavesItsLinesToOtherFields`.
