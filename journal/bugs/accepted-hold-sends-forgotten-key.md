# Ending a restore's hold, or an outage, sent a repeat under a key that the service had forgotten

**Found by** an independent tester, for the hold: a purchase at hour 14 was repeated at 27 and held, and `--accept-new-keys` at 39 charged it again. We knew of the outage.

**Cause.** A call that may be a repeat was dated from the repeat, so Skald could delay it by nearly a key lifetime. Its key may be as old as the backup.

**Fix.** One rule for both: such a call is dated from the backup, but never so early that it has under ten minutes left (or the whole of a shorter key lifetime). For a held request those run from the request, for all that it leads to, and are at most a fifth or so of the lifetime.
At first that fifth held for every call, and an earlier tester's script showed new calls to a service with short-lived keys stalling in a brief outage.

That date made a plain refusal wait as if the call were a day old, which an existing test caught. The wait is now bounded by the number of attempts too.

**Rejected.** Dating it from the backup outright. Nothing tells it from a new purchase, so after every restore all payments would stop from 21.6 hours after the backup until a day after the release.
Counting the ten minutes from the start of any saga would list every long saga of that day.

**Cost.** In that time, a new purchase whose call waits for over ten minutes, in an outage, a queue or the hold, is listed for an operator.

**Not covered.** A repeat that comes in the last ten minutes of its key's life, or later. The call after one that is listed and resolved [was mended later](call-after-too-old-repeat-is-sent.md).

**Test.** `RestoreTest.endingTheHoldSendsNoCall*`, and `aRepeatIsNotSentOnce*`, which was expected to fail. `aNewPurchaseOutlastsAShortOutage*` guards the ten minutes.
`aHeldPurchaseWaitsAndGoesOn*` now ends the hold after eight minutes, and not an hour.
