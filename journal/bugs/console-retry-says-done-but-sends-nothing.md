# The console said "Trying again" when nothing was sent

**Found by** an independent tester, in Chromium, with a call whose key had outlived `keyLifetime`. Reading showed that Dismiss likewise claimed to have discarded
a message that was gone.

**Cause.** Both buttons ignored the answer.

**Fix.** Retry shows the first reason in `notSent` and counts the rest, or says that nothing is stalled. Dismiss says when the message was no longer kept. A long notice stays for longer.

**Cost.** None.

**Tests.** `ConsoleTest.aRetryThatSendsNothingSaysWhy` and `dismissingAMessageThatHasGoneDoesNotClaimToDiscardIt`, which failed before.
