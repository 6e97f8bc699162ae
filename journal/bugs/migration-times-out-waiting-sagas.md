# A slow roll undid sagas that waited for it

**Found** by an independent tester, on real nodes. Twenty sagas on outdated nodes got a migrated result, signal or input, and were undone at their deadlines.

**Cause.** Only a step that its object had put off began the deadline anew. A plan that could not read a value just stalled.

**Fix.** While a node is outdated, or an upgrade holds stages back, a plan that waits for a build begins its deadline and its ancestors' anew at each attempt.
A signal that an outdated node can't match stops its saga's time-outs.

**Cost.** Such sagas keep what they hold for as long as the roll lasts.

**Test.** `UpgradeCheckTest.aSagaThatMeetsAMigratedValueOutlastsItsDeadline` and `aSignalThatCannotYetBeMatchedStopsItsTimeOut`.
