# With a service that has one address, a dropped request was replayed as the charge

**Found by** an independent tester. Every request went to `POST /graphql`. One build registered under the call's key and then charged, and the next only charged. If a 503 spanned the deploy,
the saved registration was sent in place of the charge, and the order completed unpaid. So did an action that numbers its keys as it goes and skips its registration, with no deploy.

**Cause.** Skald knew a request only by its key, method, path and body. By those, a registration that is skipped looks like an upload to a freshly fetched address. Two earlier fixes
had therefore traded [an unpaid order](skipped-request-replaces-charge.md) against [a stalled upload](fetched-path-stalls-retry.md).

**Fix.** The two differ in what the first attempt would have done with its answer: the upload would have ended, and the registration would have gone on. `ChainedStage` reads that from the
stages that the action has chained, before any answer comes, and the saved request records it.

- The answer to a request that would have ended its action may end it now, whatever address the retry asks for. No new key follows it.
- The answer to one that was to be followed may not end an action that has asked for something else.
- Nor may it if another build's later request to the same address is left out.
- A new key is refused if its request is just what was saved under a key that now comes with another body. That was the reverse deploy, which charged twice.

**Rejected.** Replaying the first attempt's fetched answers would show the same, but they hold credentials, and can't be stored. Finishing the saved request and then sending the new one
uploads twice. The place in the code that asks for a request says nothing if a loop makes them all.

**Cost.** Spare bits of a byte, and a few small objects for each stage. A deploy that drops an action's last request stalls calls whose remaining request has a body that varies. An upload
under the call's key still stalls if a `thenCompose` follows it, or if 0.2.0 saved it.

**What is left.** Both have a test that is expected to fail. If another request still follows the one that has taken a skipped request's key, the record is that of an upload and its confirmation.
And format 2 records nothing, so a call's only request from before the upgrade is still taken to have been alone. Stalling either would break programs that kept 0.2.0's rules.

**Test.** In `RepeatedCallsTest`: `aRequestThatADeployDropsIsNotTakenFor*`, `aCallIsNotAppliedByTheAnswerToARequestThatItSkips`, `aDeployThatPutsARequestBefore*`, `aRequestToAFetchedAddress*`
and `soItIsByAnotherLeaderOrBuild`. `anUnchangedActionWhoseBodiesVary*` guards the other side.
