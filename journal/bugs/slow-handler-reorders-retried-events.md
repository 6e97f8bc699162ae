# A retry delivered parked events in their senders' order

**Found** by an independent tester. Three seats went to ada, bob and eve, though zoe, max and uma had been refused first.

**Cause.** A slow, paused or demoted handler's events are parked by sender, and queues that are due together run by address.

**Fix.** The queues that a retry begins at one object fall due a millisecond apart, in the order of refusal. One shared queue was tried first, and [broke each sender's order](later-event-passes-retried-one.md). Having the retry wait for each event was rejected, since a paused handler would hold the command for ever.

**What remains.** Senders with several parked events take turns, and events that fail or are paused are tried again in any order of senders. An event that is parked and refused again goes behind any that was first refused while it was parked.

**Test.** `checks/finds/slow-handler-reorders-retried-events`. `ParkedEventsTest.retriedEventsKeepTheirOrderThoughTheyAreParkedAndRefusedAgain` shows what remains.
