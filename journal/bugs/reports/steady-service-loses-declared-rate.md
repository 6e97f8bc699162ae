# A service with steady answers loses a third of its declared rate

Found by an independent tester. It is a regression: 0.4.0 passes.

**Harm.** With no fault, a load of 78% of the declared rate is not served. Of 5,851 sagas, 436 and 326 were refused in two runs, and none on 0.4.0. None was undone.
A backlog got 62 and 64 calls a second of 100, and 91 on 0.4.0. All runs were on a busy machine.

**Promise.** `docs/actions.md`: "a backlog gets over 90% of the rate if answers take equally long", "no less than about 75% if they vary", and "calls don't wait while they use up to about 80% of it".

**Trigger.** A limit a second, and answers that take a little over a second.

**Cause,** from reading the code. `Arrivals` backdates a permit only once its answer has come. For answers of 1 to 1.3 s, waiting costs under `MOST_COST_MILLIS`, so each permit is kept for the whole
answer. Slower answers keep it for 1.15 s. So no service that takes over about 1.1 s can get 90%.
