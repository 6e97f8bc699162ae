# A late schedule could not be set again

**Found by** an independent tester, in [our fix](interval-set-again-drops-late-bills.md). No release had it.

**How it showed.** A session could not be used while its expiry was paused, and an interval that could not keep up could never be slowed. Both got 429. So did 4 of a debounce's 69 calls,
and a call in the check `missed-occurrences-fire-separately`.

**Cause.** Every turn that set a late schedule waited for its occurrences. The wait keeps an event from firing after another has replaced it, but these turns replaced no event.

**Fix.** Late occurrences still fire first if they can at once. If they can't, and the event is the same, the turn goes ahead:

- A recurring schedule keeps them, even if their handler has thrown. From format 5 on, its row lists each later recurrence with the time at which it was set, and moves on to that once the earlier occurrences have fired. It stays one row, so order, cancelling and deleting work as before.
- A single time moves, as on 0.4.0. Firing it after the turn would delete a session that is in use. One that is behind an earlier occurrence still makes the turn wait: it may end those bills, and moving it would let them run on.

**Rejected.** Keeping the late occurrences of any replaced schedule. A time-out would fire after it had been put off, and a bill that a client has paid by hand would be [made twice](late-cron-repeats-replaced-event.md).

**Cost.** Skald can't tell a time-out from a bill. So a single time that is paused and then set again fires once, where a punctual one would have fired twice. An interval that serves as a time-out can fire after the turn that restarts it, if its handler was paused or slow.

**What is left.**

- A turn that gives a late schedule another event still waits, where 0.4.0 dropped the old one. `Expire(7)` in place of `Expire(6)` looks just like February's bill in place of January's, and a refusal is better than a lost bill. A debounce with a numbered event got 429 for 4 of 200 calls. An interval that never catches up must be slowed or cancelled before its event can change.
- If the old event's handler throws, another event drops its occurrences. `aLateOccurrenceThatThrewFiresThoughItsCronIsReplaced` and `aLateBillThatAClientPaysAndReplacesIsNotMadeAgain` ask Skald for the same effects and want opposite outcomes. Waiting would leave [no way to mend it](failing-cron-blocks-its-replacement.md).
- In format 4, and after 256 changes that have yet to take over, a recurring schedule's turn waits as before.

**Tests.** `LateSchedulesTest.anIntervalThatIsSetAgainDuringAPause*`, `aTimeOutSlides*` and the cases between them, and the checks `paused-time-out-cannot-slide` and `lagging-interval-cannot-be-slowed`.
On three real nodes, 615 calls changed six intervals through pauses and kills. None was refused, and 4,416 occurrences fired once and in order. Those that had fallen within 81 ms before a change, which counts only once a second clock has passed them, did not always fire.
