# An action that posted either an alert or a receipt to one address stalled

**Found by** an independent tester. The action charged, posted an alert if that failed, and otherwise posted a receipt to the same path. If the alert got a 503 too, the next attempt
left it out, and its receipt was refused until the call was resolved. Six of 121 such orders stalled under faults. 0.2.0 completes them.

**Cause.** The [rule for retries](requests-matched-by-resemblance.md): a request in doubt was left out, and a new key had its method and path. That is also the record of a random key.

**Open again.** The fix below [charged a card twice](fallback-charge-in-doubt-charged-again.md), and was taken out. Its test is expected to fail.

**The attempt.** A saved request records whether its attempt had heard of a failed change. An attempt that has heard of none is on another path, and may leave it out.
[A second attempt](random-key-sent-twice.md) first shows that the new key is not random.

**Rejected.** Letting any key pass that two attempts agree on. It would also free a batch that skips an item whose answer was lost, but a charge in doubt would be repeated if its key held the date.

**Cost.** One more attempt than 0.2.0 took.

**Test.** `RepeatedCallsTest.aReceiptIsSentThoughTheAlertOfAnEarlierAttemptIsInDoubt`.
