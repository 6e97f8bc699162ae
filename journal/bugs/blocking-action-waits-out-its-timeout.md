# A resumed action that waited for its requests inside `blocking` hung until its time-out

**Found by** an independent tester, on real nodes. "Register if new, then charge" was written as sequential code in `attempt.blocking`, and the registration got one 502.
The retry sent nothing for 30 s, and the saga missed its deadline. Release 0.2.0 finished in 0.4 s.

**Cause.** A new key [waits until the action has nothing else under way](resumed-batch-of-requests-stalls.md). The blocking work counted as under way, though it was waiting for that very request.

**Fix.** `BlockingWork` says on whose behalf a request is asked for: on the work's thread, in a continuation of a stage that it began, or in work nested in it. Work with a held request
counts as waiting once the action has begun and finished nothing for 100 ms. This changes only when a held request is judged, and not how.

**Rejected.**

- Holding no request of a blocking thread. Chains that each have a thread could no longer overtake each other, and work that asks for a new key just before a saved one would stall.
- Counting no blocking work. A slow look-up in one chain would make another's new key meet its objection.

**Cost.** 100 ms for each such request. Work that asks for a new key, does not wait for it, and asks for the saved request more than 100 ms later meets the objection.
Work that hands its requests to an executor of its own, and waits for them, could still wait out every time-out.

**Test.** `BlockingRequestsTest`.

**Since replaced** by [a rule that needn't know who waits](held-request-is-never-released.md).
