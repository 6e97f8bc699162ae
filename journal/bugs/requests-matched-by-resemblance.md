# A retry's requests were matched to saved ones by their words

**Found by** independent testers, one case at a time. A deploy that changed a key with its path, or one word in both key and body, charged twice. So did a random id in
both key and body, with no deploy. Batches stalled if their items were called `SKU-1` and `SKU-1-XL`. `/orders/o17` passed for `/orders/confirm`, because it has a digit.

**Cause.** `Resemblance` guessed from words and digits whether two requests meant one effect. Each repair of the guess broke another program.

**Fix.** It is gone. A new key is sent once every saved request has been asked for again. The one exception is decided from recorded facts: the action has looked
something up, the same build gave the left-out requests their keys, and either all of them had 2xx answers or none has the new one's method and path. A saved request now
carries its build and whether it finished (format 3; before that the leader remembers both). `CodeDigest` names a build by the checksums of its classes, since the manifest
does not cover an action's code.

**Rejected.**

- No exception at all. It needs nothing of the application, but "register the customer if new, then charge" and every batch that skips what is done would stall after one 503.
- The build alone. A random id changes a key with no deploy.
- "Finished" alone. A renamed charge that had been answered would be made again because its receipt failed.
- The process in place of the build. A failover would stall those same programs.

**Cost.** Two kinds of action that 0.2.0 finished now stall, since each asks for exactly what a harmful one does.

- One that posts under the call's own key to a freshly fetched address. "Fetch, post to A, fail; fetch, post the same body to B" is also a registration that is skipped and then a
  charge, and repeating A completes that saga unpaid. The tester's script for [this case](fetched-path-stalls-retry.md) therefore fails again, with a stall that says to give the request
  its own key. With one it completes.
- A batch to one URL that leaves out an item whose answer was lost. That is also a charge with a random id.

A request with its own key stores 8 more bytes, and a node reads the index of each jar as it starts.

**What is left.** Within one build, Skald takes an action's keys at their word. One that looks something up and then puts a random value in its key is still sent twice if
the value is in its path too, or if its body varies, it had a 2xx answer, and no request that is left out is in doubt. No record can tell that from a batch's next item.
`aRandomKeyIsNotSentAgainThoughItsFirstWasAnswered` is expected to fail.

**Test.** In `RepeatedCallsTest`, the two `aDeployThat*` cases that were expected to fail, `aRequestWithARandomId*`, `onlyTheBuildThatSent*`, `aBatchIsResumedWhatever*` and
`aRequestToAFetchedAddress*`. `CodeDigestTest` covers the build's name.

**Later,** [the fetched address](dropped-request-at-same-path.md) and [the random key](random-key-sent-twice.md) were both mended, by recording more.
