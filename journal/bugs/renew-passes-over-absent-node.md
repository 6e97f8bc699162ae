# `renew` passed over an absent node, and exited with 0

**Found by** an independent tester, by reading. That node's certificate would run out although its operator had been told of success. If every folder had been moved to its host, nothing at all was renewed.

**Cause.** It renewed the members whose folders it found, and never compared those with the rest.

**Fix.** It renews those, and then fails with the names of the others. A first fix only warned, which a script would not notice, and it was silent when all folders were absent.

**Test.** `TokenCommandsTest.aRenewalNamesTheNodeThatItPassesOver`.
