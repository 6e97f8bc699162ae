# One 503 stalled "charge, then send a receipt" if the charge's body varied

**Found by** an independent tester. The action gave the charge's stage as its result, after the receipt or because a look-up said that none was needed. 0.2.0 completes both.

**Cause.** [The check for dropped requests](dropped-request-at-same-path.md) objects if an action now ends with another body under the key of a request that something followed. It took a returned stage for the end even if the action had gone on from it first.
And it did not look at what was left out.

**Fix.** A request that a `thenCompose` has gone on from counts as followed, whichever stage is returned. And there is no objection if the same build asks for the same address under a key of the request's own,
and the later saved requests that it leaves out all went to other addresses, so that it can't be one of them.

**Left as it is.** The call stalls if what is left out was never saved, or went to the same address, as in a batch with varying bodies that shrinks to its first item. Keys that are numbered as the action goes leave the same record, and those would complete unpaid.

**Test.** `RepeatedCallsTest.anActionMayEndWithTheResultOfAnEarlierRequestWhoseBodyVaries` and `orLeaveOutTheReceiptThatFollowedIt`.
