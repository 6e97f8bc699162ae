# A call whose handler hung was told that it had not run

A run of the whole suite found it. `SkaldTest.anAbandonedHandlerCanNoLongerTouchItsShard` got 429, "the shard's leader changed before this call's
turn", in place of 503.

**Cause.** A leader that closes now tells a batch's unanswered calls that they had no turn, and a leader also closes when it abandons a thread. The
call had no effect, but a client would repeat it at once, and could cost the next leader a thread too.

**Fix.** A group of calls notes that one is in its turn, and then gets "unknown" as before.

**Cost.** None.

**Test.** That test.
