# Optional reads that hang still get sales refused under a limit in flight

**Found by** an independent tester, trying the fix for [abandoned reads' permits](abandoned-read-keeps-permit.md).

**Harm.** About a quarter of sales get 429, and a few are undone, while only a read that they can do without is failing.

**Promise.** `docs/actions.md`: "Reads with a default are no backlog." `docs/libraries.md`: "With `orDefault`, the saga goes on once the read's time has passed."

**Trigger.** The sale of `docs/libraries.md` comes at 150 a second. Its read has 1 s, and hangs. Its step takes 2 ms at the same service, which allows 60 calls at once.

**Seen.** In 2 of 2 runs, 903 and 870 of 3,750 sales were refused, and 13 and 1 undone. With no limit, all completed.
It is no regression. Just before c08f685e9, 984 and 919 were refused. On 0.6.0, 3,076 were refused and 488 undone, in one run.

**Cause,** read. A read that is cut short holds its permit for up to 1.25 s, so these want about 190 permits. Nothing keeps any for the service's steps, which then wait and count as a backlog.
The fix's test offers 20 sales a second, whose reads need only 25 of the 60.

**Siblings,** not tried. The service's undos should wait in the same way, as should its other plans' calls.

**Test.** `checks/finds/hung-reads-take-all-permits`.

**Open.**
