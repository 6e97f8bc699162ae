# A request with a random key was sent twice

**Found by** a fixer, as what [the rule for retries](requests-matched-by-resemblance.md) left. An action looked something up, refunded under a key with a random part, and failed later on. Its retry
refunded again. 0.2.0 does the same.

**Cause.** Within one build, an action that had looked something up could leave out a finished request and use a new key. One attempt can't show whether that is a batch's next item.

**Fix.** Two attempts can: the next item is asked for again, and a random key never is. If the latest saved request is left out, a new key is sent only if the attempt before was stopped at
that very key. The call's stored reason names it, so this needs no new field and survives a change of leader.

It first missed [a key that is used beside another request](random-key-beside-another-request.md).

**Cost.** An action that skips its latest request takes one more attempt, which is neither listed by itself nor counted towards `maxAttempts`. A batch whose look-up gives another first item
every time stalls. A key that changes slowly, with the date or the configuration, still passes as it did, and `aKeyThatChangesSlowly*` is expected to fail.

**Test.** `RepeatedCallsTest.aRandomKeyIsNotSentAgainThoughItsFirstWasAnswered`, which was expected to fail, and `checkingThatANewKeyStaysTheSameCostsNoAttempt`.
