# An old node took a signal of another type during a roll

**Found by** an independent tester: a new build's handler sent 2,500 cents to sagas that waited for euros, and 8 of 60 completed with a hundred times the price.

**Cause.** The receiver compared the signal's type in the version that the sender named with its type in the saga's version. If it lacked the named version, it took the value unchecked.

**Fix.** It now [keeps the signal with the saga](handler-signal-lost-to-missing-plan.md) until a build with both versions leads. That alone would delay every handler's signal during a roll that adds a plan,
so a sender names the highest version that all nodes have, if that takes the same type.

| option | verdict |
| --- | --- |
| Send the type's name | Classes may be renamed between builds, and two builds may give one name different fields. |
| Make the sender wait until every node has the version | The agreement does not tell a version that is arriving from one that is leaving, and sagas of a leaving version need their signals in order to end. |

**What remains.** A node of 0.2.0 still takes such a signal, so a signal's type must not change in the very upgrade that leaves that release. The first form of this fix [caused another bug](signal-for-retired-plan-holds-saga.md).

**Tests.** `SagasAcrossBuildsTest.aSignalOfAnotherTypeIsNeverTakenDuringARoll`, and `aSignalOfTheSameTypeDoesNotWaitForTheEndOfARoll` for the other side.
