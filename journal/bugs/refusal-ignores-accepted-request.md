# A call was refused while a request that got 303 stood

**Found by** an independent tester, on real nodes. A step booked a room and a flight. The room's reader accepted a 303, and the flight was sold out. The saga was `compensated` with the room booked.

**Cause.** A result could rest on any answer that its reader accepted, but only a 2xx kept a refusal from being accepted.

**Fix.** What a reader accepts stands, for a refusal too, unless its key is then refused for good. A tester found that exception, in an action that accepts a 401 and sends again: `refreshed-token-bars-refusal`.

**What we nearly broke.** An action with one request may have its reader return a 402, and refuse afterwards. That is an ordinary decline. So the rule for a last request with no reader now covers one with no 2xx.

**Cost.** An action that accepts a 404 for one request, and is refused for another beside it, stalls unless the first is `harmless`.

**Test.** `CallOutcomesTest.aCallIsNotRefusedWhileARequestStands*`. `aDeclineMayFollowTheReader*` guards the other side.
