# Calls gave up without being sent, though their address was healthy

**Found by** an independent tester (a model), from an earlier tester's reading, on one real node with no fault.

**Harm.** A burst of calls with `withMaxAttempts(3)` used up their attempts inside Skald. Each callback got `unknown`, and each call waits for an operator. A call should be repeated until it is applied or refused, or its service has failed it that often.

**Trigger.** An `Action` that uses `attempt.http` goes to two addresses, and more calls are due for one than its window takes. Both addresses answered every request with 200, after 3 s.

**Seen.** In `checks/finds/full-address-spends-attempts`, 178 and 644 of 1,000 calls gave up unsent (2 runs of 2). With one address, none did (one run).

**Cause** (read, and the listed reason is its text). `CodeAttempt.enter` throws `NotSentException` for a full address, and does not `takeBackCount`, as the refusals for memory and permits do. An `HttpAction` is put off with no attempt.

**Siblings** (read). Such failures also count towards the three that list a call, with or without a last attempt. The count also stays when `launch` or `onceSaved` finds that the node was held up.

**Fix.** An attempt whose request never got into its address has its count taken back, as has one that was held up before its code ran. That is done at its end, since the action may ask again and get in. Such waits still count towards listing the call.

**Test.** `ManyAddressesTest.waitingForAnAddressSpendsNoAttempt`.
