# A refund that was answered 503 counted as done

**Found by** an independent tester, on real nodes. An undo returned `attempt.http(request)` with no reader. The saga ended `compensated`, with the card charged and nothing listed.

**Cause.** The runtime kept each request's fate, but consulted it only for a hand-over. Any stage that completed normally was a success.

**Fix.** A result is checked against the fates at the moment when it is given. Each request and piece of blocking work must have been waited for, and have succeeded. An action, but not
an undo, may also make a result of a refusal. That covers a failure that is caught, a request that is never awaited, and a reader that takes a 5xx for success.

**Rejected.** Requiring a 2xx, as a hand-over does: Tidewell's own undo rightly accepts a 400 for "already refunded". Requiring that every saved request be asked for again: an action may
have looked it up and found it done. So one may be left out after a look-up, and only then.

**Cost.** An action with no reader that made a result of a 404 now stalls until it is given one. So does one that ignores a failure, until it says so with `attempt.harmless`.
An `HttpAction` pays one comparison.

**Test.** `CallOutcomesTest.anUndo*`.
