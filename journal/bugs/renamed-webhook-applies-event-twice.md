# A renamed handler applied a webhook's event twice

**Found by** an independent tester, who renamed `Deposit` to `Credit` between an event and its repeat. The wallet had 200 for a payment of 100.

**Cause.** The call's key held the handler's and the route's names. It also expired with the retention, so at the defaults an event over 21.6 hours old was never applied.

**Fix.** [A ledger of events](../event-ledger.md), which has the reasons and the cost.

**Tests.** `WebhookRepeatsTest`: `aRenamedHandlerOrRouteAppliesNoRepeat`, `aBuildThatSendsItElsewhereAppliesNoRepeat`, `anEventIsAppliedOnceHoweverOldItIs` and `theKeysOfFormat4TellTheirRepeatsUnderOtherNames`.
