# The stalled list showed a key that the service never saw

**Found by** an independent tester, on real nodes. An operator looked up the listed key, found nothing, and resolved a charge made under `KEY-charge` as not applied.

**Cause.** Only the call's own key was listed.

**Fix.** The reason names the keys of the saved requests, so that every view of it shows them. Paths are left out, since a webhook's path may be its secret.

**Cost.** Beyond 2,000 characters, keys are only counted.

**Test.** `RepeatedCallsTest.aStalledCallIsListedWith*`, which failed before.
