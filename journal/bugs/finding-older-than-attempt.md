# An operator's finding was older than the attempt that charged the card

**Found by** an independent tester, on Tidewell with no crash.

A listed call is still retried every few seconds. An operator rightly found a charge not applied, and ran `resolve --not-applied`. An attempt was under way, was applied, and lost its answer.
Skald waited for that attempt and then recorded the finding, so the checkout was undone with its card charged.

Refusing only when an attempt is under way leaves the same hole between the look-up and the command. Passing the count of failures that the operator had seen would close it only for those who pass it.
So the first such finding on a call that is in doubt and still being retried records nothing, and stops the call for ten minutes. The second is recorded if no attempt has begun since.
A repeat under the same key needs no second look, since the service answers it from its record.

A call that has stopped by itself, at its limit of attempts or its key's age, takes the first finding. That trusts that the operator looked after it had stopped.
