# A turn overwrote the state that a late firing had left

**Found by** an independent tester, minutes after [the fix that caused it](late-schedule-refuses-its-own-event.md). No release had it.

**How it showed.** A desk kept one schedule for its earliest payout. With no fault, 428 of 3,001 payees were credited 2 to 38 times.

**Cause.** A turn that sets a late schedule fires it first, and then runs its own handler again. One flag said both that a firing had run and that the turn was nearer its goal. A firing that set its own time again was no nearer, so the turn kept its first, stale state, while the firing's events stood. That had been hidden while such a turn got 429.

**Fix.** The handler runs again whenever the object's journal has moved.

**Test.** `LateSchedulesTest.aCallSeesALateFiringThatSetsItsOwnTimeAgain`, and the check of this name.
