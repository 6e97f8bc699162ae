# An event that 0.4.0 had taken went to its fallback after the upgrade

**Found by** an independent tester, on real nodes, before any release had it. A payment completed its sale, and its repeat was also credited to the wallet.

**Cause.** Format 4 sends a webhook's signal as JSON, and the saga hashes what it reads. [Format 5 sends the value whole](webhook-skips-migration-in-upgrade.md). If the JSON rounds a time or leaves out a field, the two differ,
so the repeat looked like a second payment.

**Fix.** If a saga's signal has no verdict in the ledger, a webhook's signal that differs from it is also compared in the form that format 4 would have sent.

**What failed.** At first we rebuilt that form with today's writer of requests, which has since learnt to send write-only fields: `write-only-signal-pays-twice`. Format 4's form now has a writer of its own.
During the upgrade, a new node fails an event that has such a field, since it could neither drop the field nor match an old node's copy.

**Rejected.** Listing every such signal for an operator. A true second payment gets its fallback on 0.4.0.

**Test.** `WebhookRepeatsTest.aSignalThatFormat4Rounded*`.
