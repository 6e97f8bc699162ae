# A held repeat's later calls were sent under new keys once the hold's time was over

**Found by** an independent tester. After a late restore, a repeat's authorization was rightly held. The operator resolved it over a retention after the release, and its callback's capture went out under another key than the lost one.

**Cause.** A turn asked whether its own time, on its own shard, lay in the hold. But its keys come from a request that may be days older, and from another shard's secret, whose eras differ.

**Fix.** A request is judged once, as it comes. The result, `unsureAt`, is stored in its saga and calls, and goes with its steps, undos, starts and callbacks. It is a time and not a flag,
so that an operator's end of one hold covers the requests before it through a second restore, and no later ones.

**Rejected.** Marking the nonce itself. That needs no new encoding, but every derivation would have to keep the mark.

**Cost.** Seven bytes in each such row and message, from format 3. Others are unchanged.

**Test.** `RestoreTest.theCallbackOfAHeldCallIsHeldToo*`, which was marked as failing, `soAreTheSagaThat*` and `soAreTheUndos*`.
