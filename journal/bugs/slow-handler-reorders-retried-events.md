# A retry delivered parked events in their senders' order

**Found** by an independent tester. Three seats went to ada, bob and eve, though zoe, max and uma had been refused first.

**Cause.** A slow, paused or demoted handler's events are parked by sender, and queues that are due together run by address.

**Fix.** From format 5, an object's retried events share one queue. Those that are refused again get new ids in the same order. One that throws now holds up the retried events behind it, and is listed. Having the retry wait for each event was rejected, since a paused handler would hold the command for ever.

**What remains.** An event that is parked and refused again goes behind any that was first refused while it was parked.

**Test.** `ParkedEventsTest.retriedEventsKeepTheirOrderThoughTheyAreParkedAndRefusedAgain`.
