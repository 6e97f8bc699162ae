# A request that a deploy had dropped was sent in place of the charge

**Found by** an independent tester. Build 1 registered a customer and then charged. Build 2 only charged, under the key that the registration had had. A retry across the deploy
replayed the registration, took its answer for the charge's, and completed the order unpaid. Putting a request in front of a charge to a fetched address charged twice. 0.2.0 does the same.

**Cause.** `Requests` replayed whatever was saved under a key of the request's own, or under the call's key if the action asked for it first, whichever build had saved it.

**Fix.** A key may come with another method or path only under the build that saved it, or if the saved request was all that its action did: an `HttpAction`'s, or one under the
call's key whose stage `run` returned. Any other request now records its build, even under the call's key. No new key follows a key that has moved between builds. And an attempt
settles nothing if it was given a saved request in place of its own, while it left out another saved one that matches what it asked for. That also stops a batch whose keys are
places in a shrinking list.

**Rejected.** Objecting only if the new target is that of another saved request. It misses the case in which the registration itself was in doubt, so that no charge was ever saved.

**Cost.** A deploy that moves the path of a request in a longer action now stalls the calls that are between attempts. Such a request under the call's key stores 8 more bytes.

**What is left.** Release 0.2.0 and format 2 record no build. If such a call has saved just one request, it is taken to have been alone: it is replayed under the call's key, or for
an `HttpAction`, as before. Stalling would break the promise that a moved URL is repeated as it was saved. Within one build, an action that numbers its keys as it goes and skips its only
saved request looks exactly like one that has fetched a new address, and is taken at its word.

**Test.** In `RepeatedCallsTest`: `aRequestThatADeployDrops*`, `aDeployThatRenumbers*` and `aCallIsNotAppliedByTheAnswer*` failed before. `anActionsOnlyRequestIsRepeated*` guards the other side.

**Later,** [recording a request's position](dropped-request-at-same-path.md) mended the same bug at one address, and most of the numbered keys.
