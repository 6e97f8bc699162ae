# A decline stalls after an attempt that failed at its login

**Found by** an independent tester, with the manual's recipe for PayPal. 0.4.0 fails too.

**How it showed.** The first request for a token got 503, so no capture was sent. The next attempt's capture was declined, and the sale waited for an operator.

**Cause.** An action's own code may reach a service by means that Skald does not see. So a failed attempt counts as unsent only if the action is an `HttpAction`, or returns the very stage of its request.

**Not fixed.** Believing any other attempt would trade this stall for a charge that stands beside a `compensated` saga.

**Test.** The check of this name, which is expected to fail.
