# An action's second run replaces a sound result

**Found by** an independent tester. It is a regression from [the second run](own-future-hides-timer.md): 0.6.0 and 929b5a6eb pass.

**Harm.** A paid sale stores a stand-in as its result. Or its call fails at every attempt, so the saga times out with the card charged.

**Promise.** A call's result comes from the service's answer, and a program that worked on 0.6.0 goes on working unless an upgrade step says otherwise.

**Trigger.** An action charges from a cached token's stage, and then waits for something that can't be had twice at once. No fault is needed, and no timer fires in the first run.

| after the charge, the action | with the second run | before |
| --- | --- | --- |
| Waits for the notice that the bank sends after each request, with a timer of 3 s | It stores "unconfirmed". | "paid" |
| The same with no timer | Each attempt times out. After 30 s the saga was compensating, and had sent its charge 3 times. | "paid" |
| Looks the payment up, which the bank allows once a second | Each attempt gets 429. After 30 s the saga was compensating, and had sent its charge 10 times. | "paid" |

**What was seen.** All three, in each of two runs. Without the cached token all three end as "paid", with one request each.

**Cause,** read and not confirmed by a change. `AttemptHandle.rerun` runs any action again whose result is untraced. Once that run has taken the known answer, `CodeAttempt.follow` makes its end the attempt's, even a failure or a time-out, and drops the first run's result.
The second run sends nothing, so no second notice comes, and its look-up follows the first's at once. Every later attempt does the same.

**Siblings,** not tried. Whatever follows the effect takes twice as long, so a step that kept its time limit may now be charged and refunded. A look-up with a fallback value stores that value if it fails only the second time.
Any wrapper that returns a future of its own, such as a breaker's or a coroutine's, makes a result untraced as the token does.

**Test.** The check of this name.

**Fix.** The second run is undone, so [the bug that it had mended](own-future-hides-timer.md) is open again.
