# An action's own future hid a timer, or stalled a sound chain

**Found by** an independent tester, and long [kept as assumptions](../assumptions-about-calls.md).

**How it showed.** Three ways, with one cause.

- A timer on a future that the attempt had not given supplied "not charged", which was stored as the result.
- `cached.thenCompose(http).thenCompose(then)` stalled after its charge, at every attempt. It had worked on 0.5.0.
- A sound result that came by such a future was refused if a timer had fired, and the call was sent again.

**Cause.** Skald traces only its own stages. We had a proof that the sound and the unsound run look the same, and took it that one of them had to be got wrong. But the proof is about one run, and an action may be run again.

**Open. The fix below, 81c23a9f4, was undone.** An independent tester showed that its second run could [charge a spare card](second-run-charges-spare-card.md), and [replace a sound result](second-run-replaces-sound-result.md). Both were worse than this bug, and had no fault in them.
We had assumed that the second run differs only in having the answer. But time has passed, and notices and rate limits have been used up.

**The fix that was tried.** If an outcome can't be traced to an applied request, the action runs once more in the same attempt. This time the request's stage is already complete as `attempt.http` returns it, with the same answer, and nothing is sent.
No timer can give up on a stage that is complete, so that run's outcome is taken.

- The second run counts only if `run` itself builds the same request, and its reader accepts the answer. Otherwise a timer might have fired first, and the first run's verdict stands.
- A hand-over must also be made within `run`, or be traced. A busy executor could still time out a later stage.
- Only the first run says what became of the effect, so a refusal in the second can't drop a charge.
- It has a time-out of its own, or an action that waits 6 s after its answer would never end.
- `Async` stages are now traced. Otherwise each `thenApplyAsync` would have run twice. The `Either` methods are the only ones that do not wait for their source.

| other design | why not |
| --- | --- |
| Refuse every untraced result. | It stalls `allOf`, and every cached token. |
| Accept what ends within the answer's delivery. | It [charged 4 of 1,200 sales twice](../one-effect.md#an-actions-own-timer). |
| Keep the answer for the next attempt. | That counts as a failure, needs a permit, and is never made if the service has no key lifetime. |
| Give blocking code's value again too. | Its work would be skipped, so one that fills a variable or a future of the action's would give null, or hang. |

**Cost.** Such an action's code, its reader and the look-ups after its effect run twice in every call. A traced action and an `HttpAction` run once, as before.

**Tests.** The check of this name, and `CallOutcomesTest`, are expected to fail.
