# The Stripe recipe credited one payment twice

**Found by** an independent tester, who read that Stripe sometimes makes two events for one change, and posted both to the manual's code.

**Cause.** The recipe gave the event's own id to `Delivery.call`.

**Fix.** It gives the event's type and the payment's id. The manual and the Javadoc now say to name what happened.
An application that changes its ids makes its earlier events look new, so the changelog says how to switch by the event's date.

**Test.** The program of `webhooks.md` in `ManualTest` maps two such events to one delivery.
