# A repeat with another merchant in its query charged again

**Found by** an independent tester, on real nodes. A setting changed while a charge was in doubt, and the provider kept keys for each merchant.

**Cause.** The query was left out of the saved request, since it may hold credentials, and so was never compared.

**Fix.** Format 5 saves a salted digest of each parameter, and of each header that names an account. A repeat that changes, adds or drops one stalls. There is a digest for each name,
and not one for the whole query, so that the reason can name the parameter, and declaring it a credential frees calls that have already stalled.

**Rejected.** Comparing every header. Signatures, dates and tracing vary in each attempt under any name, so most signed requests would stall at their first retry.

**Not covered.** Another account's credential looks like a renewed one. Comparing it by default would stall every call that a revoked key had left in doubt, just as the new key is deployed.
We tried that, by adding `Authorization` to the default policy. It stopped the second charge, but also stalled a repeat with a rotated token (`aRepeatIsNotSentForAnotherAccount`) and an action that renews its token after a 401 (`renewed-tokens-stall-decline`).
Most tokens are opaque, so no part of one names the account. A request that format 4 saved has no digests, and is repeated unchecked: stalling those would stop every call in doubt at the upgrade.

**Cost.** A credential in the query under an unusual name must be declared. A request with no query stores nothing more.

**Test.** `CallOutcomesTest.onlyCredentials*` and `aRepeatIsNotSentForAnotherAccount`, and `TrailFormatsTest`.
