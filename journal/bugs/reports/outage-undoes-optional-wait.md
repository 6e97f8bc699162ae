**Harm:** broken promise. A sound saga is undone at a wait whose time-out should lead on to its next step. In the manual's 3-D Secure recipe, that would void a payment which it should have captured.

**Promise:** sagas.md: the deadline "does not run while the saga waits for a signal, and begins anew when that wait ends", and an optional wait's "time-out leads on to the next step".

**Trigger:** an ordinary outage that outlasts the rest of a wait and the deadline, which is 30 s by default.

**Seen** by an independent tester: 20 of 20 sagas were undone at their wait, with "it was not decided within 5000 ms", in 2 runs of 2. In the control, whose outage outlasts only the wait, all completed.

**Cause** (read): `SagaRow.deadline` counts from the wait's planned time-out. `SagaMachine.wake` judges that deadline before it ends the waits that are due, though it ends due rests first.

**Siblings** (read): timers that are only behind do the same. So does a signal that comes then, which gets 409 (`Interventions.undoIfOverdue`). A wait that needs its signal is rightly undone, but names the deadline as the reason.
