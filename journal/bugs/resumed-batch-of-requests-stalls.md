# One 503 stalled an action with several well-keyed requests

**Found by** an independent tester, on real nodes, before the change that caused it was released. Two chains of "authorise, then capture" ran side by side, and an undo refunded
whatever a search still listed. Each stalled for good after one 503. Release 0.2.0 finishes both.

**Cause.** The fix of [deploy-rekeys-call-in-doubt](deploy-rekeys-call-in-doubt.md) took a new key for a renamed one if a saved request to the same path had not yet been asked for.
In the first program it was asked for a moment later. In the second it was done, and so rightly left out.

**Fix.** Such a request now waits until the action has nothing else under way. If the saved one has been asked for by then, it is sent. And it is no suspect at all if the two are
plainly for different items: both keys come from the call's, the bodies differ, and the words in which the keys differ are values in their own bodies. The attempt's number is no item.

**Rejected.** Objecting only under another build. A manifest does not cover an action's code, stored calls name no build, and a key that holds the attempt's number changes with
no deploy. Going by different bodies alone: one deploy may well rename a key and add a field, and a body may hold the time.

**Cost.** Chains that overtake each other run one after the other in that attempt. A batch that skips items still stalls if its bodies don't hold what its keys name, since that
can't be told from a renamed key. A key that changes together with the same word in the body, such as a random id in both, passes for another item, as in 0.2.0.

**Test.** `RepeatedCallsTest.chainsOfRequests*` and `aBatchMayLeaveOut*`, which failed before. `aDeployThatChangesARequestsKeyAndBody*` keeps the stall. The first version of the
chains' test scripted its answers by position, and failed with the fix too. It now answers by key.

**Since replaced** by [a rule that compares no words](requests-matched-by-resemblance.md).
