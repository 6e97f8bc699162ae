# A parked callback undid the saga that had sent it

**Found** by us, from an independent tester's lead. An object signalled a saga, and the callback's handler was paused. The saga's next step on that object never ran, and it was undone at its deadline.

**Cause.** A step was parked behind anything that its saga had parked there, though steps and callbacks take different lanes and have no order.

**Fix.** From format 5, a saga's parked steps have a queue of their own. They still join an older queue that holds steps, to keep their order.

**Cost.** One more look-up for a step on an object that has anything parked, and a read of its saga's parked callbacks.

**Test.** `ParkedEventsTest.aParkedCallbackHoldsUpNoStepOfItsSaga`. Its first version passed without the fix, since on one shard the step came before the callback.
