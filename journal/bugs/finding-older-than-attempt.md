# An operator's finding was older than the attempt that charged the card

**Found by** an independent tester, on Tidewell with no crash.

A listed call is still retried every few seconds. An operator rightly found a charge not applied, and ran `resolve --not-applied`. An attempt was under way, was applied, and lost its answer.
Skald waited for that attempt and then recorded the finding, so the checkout was undone with its card charged.

Refusing only when an attempt is under way leaves the same hole between the look-up and the command. Passing the count of failures that the operator had seen would close it only for those who pass it.
So the first such finding on a call in doubt records nothing, and stops the call for ten minutes.

The first mend kept each stop in the leader's memory, and took any second finding. It also took the first for a call that had stopped by itself, and for a repeat under the same key. Each of those was a hole.
A call's very last attempt can follow the look-up. A client that never got the 409 sends its finding again by itself, and a second operator knows nothing of the first one's stop. And a repeat is a new call to a service that has forgotten its key.

Now the 409 tells the number of the call's last attempt, and a finding is recorded only if it names that number. The count never starts anew, not at a repeat or a hand-over either.
The list does not show it, because a number read there could be that of an attempt which had not ended. A leader keeps nothing, so the number still works if it fails after the call had stopped.
The number was first a field of the problem document. Clients tell Skald's errors from a proxy's by their three fields, so the command took that for a stranger's answer. It now ends the `detail`.
