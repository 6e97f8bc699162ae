# A held request was never released if blocking work waited for it on another thread

**Found by** an independent tester, on real nodes. Two chains of "reserve, then confirm" ran on an executor inside `attempt.blocking`, or were begun outside and awaited there.
After one 502 every attempt timed out, and the saga stayed compensating. Release 0.2.0 finished in 1.3 s.
The same tester stalled a blocking loop that spent 150 ms on each item: it was taken to be waiting, and its new key met a lasting objection at every attempt.

**Cause.** The faster chain's new key was held until the other chain had asked for its saved request. After that it could have been sent, but it was looked at only once the action
had nothing else under way. [The earlier fix](blocking-action-waits-out-its-timeout.md) knew blocking work to be waiting only if that work had itself asked for the request.

**Fix.** Nothing tracks who waits for what, and `BlockingWork` is gone. Besides the look when nothing else is under way, a held request is looked at every 100 ms (or twentieth of
the time-out, if that is less), and judged:

- once it is no longer early;
- from the fifth look, if only blocking work is under way and the key lacks only its confirmation by a second attempt, which then sends it;
- in any case when the attempt has no more than two such intervals left, so that even an action that polls gets a verdict.

This changes only when a held request is judged, and not how.

**Rejected.**

- Only releasing those that are no longer early. "Look up and skip" on an executor would still wait out a time-out.
- One quiet time for every held request. A look-up that takes longer would stall its call for good, if another chain has a new key for the same path.

**Cost.** Blocking work that skips a saved request waits 500 ms for its extra attempt. A blocking look-up that takes longer than that may cost a chain beside it an extra attempt.
Blocking work that waits for a request that can never be sent, such as a renamed one, keeps its thread for nearly the whole time-out of each attempt before the call stalls with
the reason. A saved request that is asked for in the last 200 ms of an attempt comes too late for a held one.

**Test.** `BlockingRequestsTest`: `norDoesWork*`, `aNewKeyIsSentOnce*` and `anActionThatIsNeverIdle*`, which failed before, and the style `SLOW_LOOP`.
