# `bulk resolve` dropped a misspelt field

**Found by** an independent tester, on real nodes. A line with `"Repeat": true` undid the checkout that it was meant to retry.

**Cause.** The command kept the fields that it knew, and ignored the rest.

**Fix.** Unknown fields and contradictory outcomes are refused before anything is sent. The fields of a stalled row stay allowed, since files are made from those.

**Cost.** None.

**Test.** `OpsTest.bulkResolveSendsNothing*`.
