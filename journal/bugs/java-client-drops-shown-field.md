# The Java client dropped a shown field, and zeroed a hidden one

**Found by** an independent tester, on a real node. A debt of 500 was read as none, and as 0.

**Cause.** The client undid `READ_ONLY` but not `allowGetters`. It also took the absence of a field that is never written for one that `@JsonInclude` omits.

**Fix.** The client reads exactly the ignored names that a node writes, and only a field that is written can be omitted.

**Cost.** None.

**Test.** `HiddenFieldsTest.itReadsOneThatIsOnlyShownAndTakesNoHiddenOneForOmitted`.
