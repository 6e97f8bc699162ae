# An action gave up while it was only being put off

**Found by** an independent tester, by reading. A node puts off code in which its process has ended twice. Each try at such an action counted towards `maxAttempts`, though none of it ran, so it gave up while it waited.

**Cause.** The count was taken back if the action could not be decoded, but not if it was stopped at its launch.

**Fix.** It is taken back whenever the attempt was never opened.

**A second bug.** An uncounted attempt still counts as a failure, and `resolve` compared the two counts to learn whether an earlier leader's attempt could still be sent. One uncounted failure thus hid one later attempt
whose end was never seen, and `--not-applied` was accepted while that was on its way. An attempt that begins with the counts out of step now marks its call as left open.

**Cost.** A new leader waits for the time-out before it takes such a call as not applied.

**Test.** `FatalWorkTest.anActionUsesUpNoAttemptsWhileItIsPutOff` and `RepeatedCallsTest.norIfAnAttemptThatWasNotCountedHasFailedBefore`. Both failed before.
