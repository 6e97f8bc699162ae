# A wait that a saga would skip kept its stock held for days

**Found by** an independent tester. A plan had a deadline of 3 s, and a review of two days for large orders, after the charge. With the provider unreachable, a small order still held its stock after 20 s, and would have for two days.
So would a large one whose review had been answered in a minute.

**Cause.** The time-outs of all waits were added to the deadline at the start. `Deadlines` then took off those that were skipped, and had to guess whether the running build's time-outs were the ones that had been added:
see [the longer wait](longer-wait-undoes-saga.md) and [the restored one](restore-undoes-optional-wait.md).

**Fix.** The deadline runs from the saga's start, or from the end of its latest wait. The row holds that one time, and no plan is needed to work the deadline out. `Deadlines` and its hash of time-outs are gone.

| option | verdict |
| --- | --- |
| Add a wait's time-out when it begins | It leaves the unused part of an answered wait, which is the second case above. Not built. |
| Stop the deadline during a wait, and go on with what was left | A saga that reaches its wait late, as after an outage, would wait for days, get its signal, and be undone at once. It needs a special case for that, and another for restores. Not built. |
| No deadline at all during a wait | Built first. `OverdueSignalTest` failed: after a long outage, a signal was taken by a saga whose timer was merely queued. |
| **Begin it anew at the wait's end, which is its time-out until a signal comes** | Chosen. |

**Cost.** Outside its waits, a saga can hold its stock for one deadline more for each wait that it enters. One that an earlier release started keeps the sum that it was stored with as its deadline, since nothing says what that was made of.

**Tests.** `DeadlinesAndWaitsTest`. `ShiftedTimesTest` still covers builds that change their time-outs.
