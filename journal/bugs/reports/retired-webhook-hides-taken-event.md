# A retired webhook's round hides that an event was taken

Found by an independent tester. 0.4.0 fails too, as it does after any renaming. The fix of `renamed-route-bars-untaken-event` took away the 409 that prevented it.

**Harm.** A payment is credited twice.

**Promise.** `webhooks.md`: at most one receiver ever takes an event, whatever you deploy in between. Each webhook has its own ids.

**Trigger.** Two webhooks have had the same id, and the earlier event was not taken. That webhook is retired or renamed, and the other is renamed, in deploys of their own. The taken event is then repeated.

**Cause.** `EventLedger.open` picks the first round of any former route. `Courier` withdraws that one, and begins a round under the new name. The other former route's round, which was taken, is never looked at.
