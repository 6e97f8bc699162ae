**Harm** Wrong order. Five calls are repeated in order. The client refuses the first repeat by itself, unsent, and applies the other four, so the object has 2, 3, 4 and 5 without 1.

**Promise** B5. client.md: the calls behind a failed one "get 429, so that you can repeat them all in order".

**Trigger** A call under the caller's own key fails once, with others behind it. The caller repeats each call as its future fails, with `exceptionallyCompose`.

**Seen** By an independent tester, in 3 runs of 3. The control passes. 0.4.0 promises no such order, and gives 2, 3, 4, 5, 1, but it does send the repeat.

**Cause** Each held call counts as a failure in `Holdback.failed`, so the hold lasts until the last of their futures has failed, and catches the first call's repeat. That repeat fails at once and becomes `latest`, which ends the hold for the other repeats.
