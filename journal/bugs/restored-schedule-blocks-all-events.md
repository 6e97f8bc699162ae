# A schedule set during a recovery blocked other objects' events

**Found by** an independent tester, on three real nodes.

**How it showed.** A schedule was set during a recovery. Its turn read `dueAt()` and sent an event. That never arrived, nor did 25 of 60 later
events from other objects, and nothing was listed.

**Cause.** `Envelope` had its own copy of [the mistake in `ReplyTo`](restored-schedule-halts-every-node.md). The receiver dropped the parcel as
malformed at every repeat, and the lane behind it never moved.

**Fix.** Both use `Epochs`. Senders still hold the parcels, so a blocked lane moves again once its receiver is upgraded.

**Cost.** None.

**Test.** `EpochsTest`.
