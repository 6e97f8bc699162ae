# A bystander was refused along with a flooded object

**Found** while tracing [a test that failed by chance](marginal-simulation-tests.md): in one run of twelve, a call to a quiet object did not succeed.

**How it showed.** One object is flooded with calls, and another on its shard gets 100 quick calls a second. Over half of those were refused for as long
as the flood lasted, though only calls to the flooded object should be.

**Cause.** While the queue of calls is congested, an object that takes most of its time in a tick is moved to the queue of heavy objects. A queue counts as congested
for 600 ms after its last long wait. So once the flood had been moved out, the queue was empty but still voting, and any object that was called alone
in a tick won. In one run 13 bystanders did. Heavy objects are forgotten only when the flood ends.

**Fix.** A call votes only if it was itself held up, by the rule that already decided whether the queue has room (`Congestion.holdsUp`). No cost is known.

**Test.** `BadNeighboursTest.anObjectThatIsCalledNowAndThenIsNotTakenForPartOfAFlood` failed on 4 seeds of 4 without the fix, and passed on 16 of 16 with it.
The older test missed this because it picked a new key for nearly every call.
