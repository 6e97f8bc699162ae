**Harm:** a wrong outcome. Refused events are delivered again in the order of their senders' keys, so later customers get what earlier ones were owed.

**Promise:** objects.md: `skald retry` "delivers them again in the order in which they were refused".

**Trigger:** plain use. The events have different senders, and their handler takes over 10 ms, so that it has been moved off the loop.

**Seen** by an independent tester: three seats went to ada, bob and eve, though zoe, max and uma were refused first, in 2 runs of 2. In the control, with a quick handler, the first three got them.

**Cause** (read): `RefusedMessages.retry` takes an event as delivered once `Events.deliver` returns. That only parks a slow handler's event, in its sender's own queue, and queues that are due together run by their senders' addresses (`Parking.timerKey`).

**Siblings** (read): an event that is parked and then refused again gets a new id, time and place in the list, so the first order is lost for good. Whatever else parks events does the same: a paused or demoted handler, or a quarantine that the same `retry` lifts.
