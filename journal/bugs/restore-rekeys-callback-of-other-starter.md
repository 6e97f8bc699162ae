# A saga's callback paid again if another request started the saga after a restore

**Found by** an independent tester. Two keyed requests started one saga, whose callback paid the seller on completion. They were repeated in the other order, and the seller was paid twice.

**Cause.** [An earlier fix](restore-rekeys-refused-start.md) named that callback by the request that had started the saga.

**Fix.** That is taken back, and the saga names it again. Paying once on completion is commoner than paying whatever the callback hears.

**Rejected.** Serving both. One callback would need the saga's keys in one program and the request's in the other, and nothing tells those programs apart.
Naming refusals by the saga and their number would give a new request the used key of a lost one, so its action would never be applied.

**Cost.** The earlier bug is open again.

**Test.** `RestoredChainsTest.aSagasCallbackKeepsItsKeys*`.
