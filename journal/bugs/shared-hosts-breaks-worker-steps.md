# Declaring shared hosts took a service's header away

**Found by** an independent tester, who followed the manual to move a worker's endpoint. Every step then got 401.

**Cause.** `Service.withKeys` kept an earlier lifetime and account, but replaced the header and the rest with the defaults.

**Fix.** Each part that a policy does not declare stays. `KeyPolicy.DEFAULT` declares no header, so that naming `Idempotency-Key` can be told from naming none.

**Test.** `KeyLifetimeTest.aPolicyChangesOnlyThePartsThatItDeclares`.
