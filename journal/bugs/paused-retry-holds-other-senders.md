# A paused handler holds up other senders' retried events

**Found by** an independent tester, in [an unreleased fix](slow-handler-reorders-retried-events.md). 0.4.0 passes.

**How it showed.** A shop had refused ada's review and then bob's payment. An operator paused the handler of reviews and retried both. None of bob's six payments was applied until the resume, and only ada was listed.

**Cause.** Retried events keep the order of refusal, and a sender's new events follow its retried ones. With a paused event at the front, those two rules hold bob's payments.

**Not fixed.** The tester's cure is to treat the paused event as one that throws, as 0.4.0 does. That gives up the order of refusal across a pause, so the last seats go to the wrong guests, which `ParkedEventsTest` forbids.
Letting only other handlers' events pass has the same flaw, since all of an object's handlers share its state. We chose the wait, which an operator both begins and ends, over a wrong result.

**Test.** The check of this name, which is expected to fail.
