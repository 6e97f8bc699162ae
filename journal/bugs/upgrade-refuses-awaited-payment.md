# After the upgrade, a day-old payment no longer reached its waiting sale

**Found by** an independent tester. 0.4.0 delivered it. [The ledger](../event-ledger.md) had made this bug.

**Cause.** I refused the whole event if its fallback's old key might have expired, since the signal might have been passed over and the fallback paid.

**Fix.** That can't have happened at a wait with no `matching`, so such a signal is tried, and only its fallbacks get 410. A deploy that removes a `matching` during the upgrade would defeat this.

**Test.** `WebhookRepeatsTest.anEventThatIsTooOldForItsFallbackStillReachesItsWait`.
