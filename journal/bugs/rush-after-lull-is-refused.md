# A rush after a lull is refused

**Found** by an independent tester, trying [the pacing of a load that returns](../one-ceiling.md). It is a regression.

**Harm.** With no fault anywhere, a quarter of a rush's sagas get 429, and a few that were accepted are undone at their deadline. The service is idle and has declared ample room.

**Promise.** "With no fault, nothing is paced" (docs/actions.md). The same page now says that a load which stops for 3 s counts as an outage, so the pacing is by design. It does not say that sagas are refused and undone for it, and a declared rate no longer lifts it.

**Trigger.** Sagas with a deadline of 5 s come at 100 a second for 30 s, stop for 12 s, and then come at 300 a second. A sale that closes its doors before it opens would do that. The bank answers in 10 ms, and declares 1,000 a second.

**Seen,** on one shard. Of 3,001 sagas, 802 were refused and 8 undone. On 84efea080, and without the lull, all completed. With no declared rate, 821 of 3,601 were refused and 8 undone, while the bank got about 180 calls a second for 7 s. After a load of 50 a second, 552 of 901 were refused, where 84efea080 refused none.
A periodic load shows it too. In one run, 7 s at 100 a second, a lull of 3.5 s and 7 s at 200 had 70 of those 1,401 refused, and 84efea080 none.

**Cause** (read). `ServicePace.awaitClients` begins a recovery for an absence, under twice the old rate. What overflows is held back, and `Outlook` then refuses sagas for the sake of that backlog's deadlines. The absence is only a guess, but nothing ends it when it costs sagas. It ends only once a tenth more calls have come than went missing.

**Siblings** (not tried). A feeder that pauses for a deploy and then sends a batch. The lull may last 30 s, so the cost should grow with it.

**Test.** `checks/finds/rush-after-lull-is-refused`.

**Open.**
