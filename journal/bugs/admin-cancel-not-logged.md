# An admin's cancel of an internal saga was not logged

**Found** by an independent tester, by reading.

**Cause.** A node logged the routes that need the `admin` scope. Cancelling needs it only for an internal saga, and only the saga's shard knows whether it is one.

**Fix.** Every cancel by a token that has that scope is logged.

**Cost.** One line of log for each such cancel, also of a saga that is not internal.

**Test.** `ScopesTest.anAdminsCancelIsLoggedSinceItAlsoReachesInternalSagas`, which failed before.
