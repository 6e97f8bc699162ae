# A keyed call with a long list quarantined its object

**Found by** an independent tester, on real nodes, within minutes of [the fix that caused it](repeat-conflicts-once-first-body-is-gone.md). A body held 150,000 doubles.

**Cause.** `ValueDigest` wrote each double as JSON by itself, and made several buffers for every part. That counted as the handler's memory.

**Fix.** It writes into one buffer, and has cases for doubles and booleans. Only a thousand parts of a value are written as JSON, and a value with more has no such hash.

**Cost.** Such a value's repeat must be the same JSON once its first body is gone.

**Test.** `ValueDigestTest` bounds the memory. It was not run against the earlier code, for which the tester's script is the evidence.
