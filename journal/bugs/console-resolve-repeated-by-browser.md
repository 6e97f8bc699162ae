# One click of Retry granted two attempts, and a recorded Resolve was reported as an error

**Found by** an independent tester, in Chromium behind a relay that broke a connection after the node had answered. The browser sends such a request again, unseen by the page.

**Cause.** Retry and Resolve were not safe to repeat, and [the earlier fix](lost-retry-grants-two-attempts.md) only stopped Skald's own code from repeating them.
Any proxy or HTTP library can. Dismiss, which the gateway itself repeats, answered 0 to its copy.

**Fix.** `RepeatedCommands` stores each command's answer in the batch that has its effect, for the retention. A resolve is known by its call and its body, and a dismissal
by its message. A retry is known by its `Idempotency-Key`, which the console and the command now send. It can span many batches, so its key is stored with the first,
and a copy that comes before the last gets 503. The console also words a 404 from Resolve as "may have been recorded".

**Rejected.** Naming the row's count of failures in the retry: one retry covers all of an owner's work, and the count moves by itself.
Refusing a retry with a key before format 3: an operator may need one to finish the upgrade. Until then the key is dropped, and a copy still grants an attempt.

**On the way.** The test's copy, sent just after a restart, got a second attempt. A lone node starts at format 2 until its directory speaks, and dropped the key. A node that has
not yet heard of the agreement now answers 429.

**Cost.** An expiring row for each command.

**Tests.** `RepeatedCommandsTest`, and `ConsoleTest.aCopyOfARetryOrAResolveGetsTheFirstAnswer`.
