# After a restore, a repeat that is delayed at one call can be charged again at its next

**Found by** an independent tester. **It is open**, and 0.2.0 has it too. A lost order was repeated at hour 20. Its courier, whose keys last a week, was down until hour 25. The charge then went out under a key that the provider had forgotten.

**Cause.** [A repeat's ten minutes](accepted-hold-sends-forgotten-key.md) run from when each call is asked for, so an earlier delay is not counted.

**Weighed, not built.** Counting the time spent on earlier calls and steps. Nothing tells a repeat from a new purchase, so from 21.6 hours after the backup until a retention after the release,
every new purchase that took over ten minutes to reach its charge would wait for an operator.

**Test.** `RestoredChainsTest.aRepeatThatAnotherServiceHasDelayed*` is expected to fail.
