# A retry delivered parked events in their senders' order

**Found** by an independent tester. Three seats went to ada, bob and eve, though zoe, max and uma had been refused first.

**Cause.** A slow, paused or demoted handler's events are parked by sender, and queues that are due together run by address.

**Fix.** The queues that a retry begins at one object fall due a millisecond apart, in the order of refusal. One shared queue was tried first, and [broke each sender's order](later-event-passes-retried-one.md). Having the retry wait for each event was rejected, since a paused handler would hold the command for ever.

That still let senders take turns, and a pause shuffled them. So from format 5 retried events share a queue again, and a row says which senders have events in it.
Only those senders' new events join it, and each moves on to its sender's own queue when it reaches the front. So does a retried event that throws, which is why it holds up no other sender.

**Cost.** A retried event whose handler is paused holds the object's later retried events, and those senders' new ones, until it is resumed. Only the first is listed.
An event for an object that has any parked costs one more look-up. An event that is parked and refused again takes its place by that latest refusal.

**Test.** `checks/finds/slow-handler-reorders-retried-events` and `ParkedEventsTest`.
