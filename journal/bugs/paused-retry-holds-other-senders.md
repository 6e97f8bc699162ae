# A paused handler holds up other senders' retried events

**Found by** an independent tester, in [an unreleased fix](slow-handler-reorders-retried-events.md). 0.4.0 passes.

**How it showed.** A shop had refused ada's review and then bob's payment. An operator paused the handler of reviews and retried both. None of bob's six payments was applied until the resume, and only ada was listed.

**Cause.** Retried events keep the order of refusal, and a sender's new events follow its retried ones. With a paused event at the front, those two rules hold bob's payments.

**What we first decided.** The tester's cure was to treat the paused event as one that throws, as 0.4.0 does. That gives up the order of refusal among the paused handler's own events, so the last seats go to the wrong guests.
We also rejected letting other handlers' events pass, since all of an object's handlers share its state. That was a wrong guess at what is promised: a pause always lets other senders' events for other handlers pass, and third parties could take those seats meanwhile.

**Fix.** A retried event that must wait out a pause moves to a second queue of its object, and its sender's later events follow it there. That queue keeps the order of refusal, and the first goes on.
Once the pause has ended, all retried events go through the second queue until it is empty, so that none passes an earlier one of its handler. The second queue is used from format 7.

**Rejected.** Letting bob's new payments pass his retried one, which the check would accept: it breaks his order. Deciding as the retry arrives: a pause may begin while a slow handler works through the queue.

**Cost.** Each event that moves is written once more. An event for an object that has any parked costs one more look-up. Retried events of a second paused handler keep their place among the first one's, and so wait for both.

**Tests.** `ParkedEventsTest.aRetriedEventThatIsPausedHoldsUpOnlyItsSender` and `norDoesOneThatIsBehind*`, and the check of this name. The seeded simulation now retries half of its refused parcels during a pause.
