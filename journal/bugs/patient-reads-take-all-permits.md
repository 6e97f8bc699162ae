# Optional reads with a longer time limit still get sales refused

**Found by** an independent tester, trying the fix for [reads that hang](hung-reads-take-all-permits.md).

**Harm.** Up to a quarter of sales get 429, while only a read that they can do without is failing.

**Promise.** `docs/actions.md`: "Reads with a default are no backlog", and "Under a limit in flight, reads that outlast their time limits get only the permits that no other call wants."

**Trigger.** As in that bug, but the read has 3 s and the sale 30 s. Sales come at 150 a second, the step takes 2 ms, and the service allows 60 calls at once.

**Seen.** In 3 runs of 3, 484, 960 and 763 of 3,750 sales were refused, and none was undone. With 1 s for the read, all completed (one run). It is no regression: 929b5a6eb refused 1,075 (one run).

**Cause,** read. The steps soon use the permits that come free and give them back. For a moment no step wants one, so the reads take them all, and hold them for their whole limit.
The steps that come meanwhile wait for up to that long, and count as a backlog. The mark of `Throttle.yields` also lapses after a second, while the next cut is seconds away.

**Siblings** (read). A longer limit should make it worse. Keeping some permits from an action whose reads are being cut would cover any limit.

**Open.** `checks/finds/patient-reads-take-all-permits` shows it.
