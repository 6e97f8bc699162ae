# Actions that kept 0.2.0's rules stalled after one 503

**Found by** an independent tester, as a regression of [the rule that replaced resemblance](requests-matched-by-resemblance.md). With no deploy, "charge, and post an alert if that fails or
a receipt if it succeeds" stalled for good. So did "register if new, then charge" if the registration's key did not contain the call's.

**Cause.** A request could be left out only after a look-up, and only if its key contained the call's. The answer to a changing request was no look-up. The test on the key was a guess
at whether it was random.

**Fix.** The test on the key is gone: within a build, keys are the action's word. A request that is asked for after the outcome of another counts as informed. That is noted as it is
asked for, since one that was asked for at once and then held back has learnt nothing. Such a request still waits for the action's other chains, which may yet ask for the saved ones.

**Cost.** The open case of a random key is a little wider. It is sent twice if it follows any look-up or answer, and either its path varies too, or its body varies, the first had a 2xx
answer, and no request that is left out is in doubt.

**Test.** `RepeatedCallsTest.anActionMayChooseItsNextRequestByAnAnswer` and `aRequestMayBeSkippedWhateverItsKeyIsMadeFrom`.
