**Harm** An object applies one sender's events out of order, so an older value can overwrite a newer one. A regression: 0.4.0 keeps the order.

**Promise** B5 and O2. objects.md has a retry deliver refused events "after whatever has been handled since", but these later events are sent only after the retry got 200. Of a parked event it says: "Later events from that sender wait behind it".

**Trigger** Plain use, with no fault. An operator retries refused events whose handler takes 20 ms, so they are parked, and their sender goes on sending.

**Seen** By an independent tester, in two of two runs: 1, 21, 2, 22, 3, 23, 4, 24, 5, 25, 6, 7 and so on. The control and 0.4.0 give 1 to 25.

**Cause** `Events.deliverAgain` parks retried events under `skald/retry`, and `Events.deliver` looks only for the queue of a new event's own sender. The two queues then take turns.

**Siblings** Read, not run. Behind a retried event that throws, or whose handler is paused, the gap lasts until the fault is mended. Such an event also holds up other senders' retried events, against "other senders' don't" (O6).
