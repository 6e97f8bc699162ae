# A second payment got 410, and never its fallback

**Found by** an independent tester, on real nodes, before any release had it. The sale had been purged, or paid over a retention before.

**Cause.** [An earlier fix](webhook-skips-migration-in-upgrade.md) sent webhooks' signals as stored values, of which only the text was hashed. Once the first body had left the journal, nothing could show that a second differed.

**Fix.** A stored value is hashed as a client's is, whether a webhook or a handler sent it. A [second event](equal-signal-hides-second-payment.md) that still can't be compared is listed.

**Not covered.** A value that its leader's build can't yet read has no hash.

**Cost.** One more parse for each such signal.

**Test.** `UnusedSignalsTest.aSecondPaymentGetsItsFallback*`.
