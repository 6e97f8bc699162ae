# After the upgrade, a day-old payment no longer reached its waiting sale

**Found by** an independent tester. 0.4.0 delivered it. [The ledger](../event-ledger.md) had made this bug.

**Cause.** I refused the whole event if its fallback's old key might have expired, since the signal might have been passed over and the fallback paid.

**Fix.** That can't have happened at a wait with no `matching`, so such a signal is tried, and only its fallbacks get 410.

**What failed.** My first fix skipped the look for old keys, though one may outlast nine tenths of the retention. A second tester got a credited event to pay a sale too (`old-event-pays-twice`). The look is now always made.

**Still open.** Once the key has gone, an upgrade that also removes a `matching`, or puts a signal before a call, can give an old event a second effect.

**Test.** `WebhookRepeatsTest.anEventThatIsTooOldForItsFallbackStillReachesItsWait`.
