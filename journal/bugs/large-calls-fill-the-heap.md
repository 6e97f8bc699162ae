# Calls with large bodies filled the heap

An independent tester (a model) found it on real processes. 300 small actions that each sent the same 4 MB attachment to a slow service had dozens of
sound objects quarantined, or halted a node.

**Cause.** A window counted only the action's record, and not the copy of the body that each attempt holds. The error then struck inside some handler,
which was blamed.

**Fix.** `BodyBudget` counts the bodies of a shard's attempts at one service, and no call is marked while it is full. An `HttpAction`'s body is known
before its mark. Any other action is first charged what the last ones took. If a burst still overdraws the budget, the rest of it ends unsent, and
that attempt does not count towards its limit. [Whoever meets a full heap](out-of-memory-again.md) is no longer quarantined.

**Cost.** While large calls fill the budget, the same service's small ones wait too. Answers are not counted, nor are bodies that an action makes only
after its first wait, until it has made them.

**Test.** `LargeCallsTest`.
