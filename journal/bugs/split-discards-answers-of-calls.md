# A split or a planned hand-over threw away the answers to calls

**Found by** independent testers, on real nodes. Twelve checkouts were declined with a plain `Refusal` during a split, and all twelve then waited for an operator. So did 9 of 221 after `lead-nothing`.

**Cause.** A leader that made way ended as if it had failed. Its successor found calls that were marked and had no outcome, and a plain refusal settles no call in doubt.

**Fix.** Before a split, a move or a hand-over, `WindDown` holds new attempts back until those in flight have ended. While it waits for a slow service, the others go on. A leader that starts over after a
failed check of the time now keeps its attempts, as it does after a hung turn.

**What failed.** At first a split's order lapsed during the wait unless it was repeated, which `DeclaredLimitsTest` showed.

**Rejected.** Sending late answers on to the next leader. That needs no pause, but the next leader has already repeated the call, so doubt would have to be kept for each attempt. Hand-overs [now do this](../leading-under-load.md#the-regression), by having the next leader wait.

**Not covered.** An attempt that outlasts the wait: 11 s, or 2 s on a node that is stopping.

**Cost.** Each such change is later, and the shard's new calls wait, by [about as long as their service usually takes](slow-call-undoes-others-in-split.md).

**Test.** `PlannedChangesTest`.
