# A few quick answers cut a slow service to a quarter of its declared rate

**Found by** an independent tester. A charge took 3 s, but one card in 50 was declined at once. The service got 5 calls a second of its 20, and sound sagas were refused or undone.

**Cause.** Our own [fix for held-up requests](held-up-requests-pass-the-rate.md). One answer within 300 ms made an action quick for 30 s, and each of its calls then counted against the rate until
a second after its answer. We had calculated the cost only for actions whose answers all take the same time.

**Fix.** `Arrivals` waits for an answer for a second at most, and only while that wait averages 300 ms or less over about the action's last 64 calls. The average is what the waiting costs in rate,
which a majority of quick answers would not bound.

**Cost.** An action that is only sometimes quick is back to the 150 ms of 0.2.0, so its requests can bunch after a hold-up.

**Test.** `DeclaredLimitsTest.aFewQuickAnswersDoNotCutASlowServicesRate`. Without the fix, 161 of 420 calls had been made.
