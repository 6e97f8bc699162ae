# A webhook that was renamed in the roll from 0.4.0 paid twice

**Found by** an independent tester, on real nodes.

**Cause.** Under format 4 a repeat is told by a key that holds the route's name.

**Fix.** A webhook with a former name gives 429 for its calls until the format is 5.

**Not covered.** A rename in that deploy that is not declared, or a handler's.

**Cost.** Those events wait for the roll.

**Test.** `WebhookRepeatsTest.aRenamedWebhookMakesNoCall*`.
