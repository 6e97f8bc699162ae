# A paused node's calls passed the limit in flight

**Found by** an independent tester. A pause of 3 s left 24 requests open, for a limit of 12.

**Cause.** The permit server forgot a node's attempts when its lease lapsed. A lapse stops new attempts, but ends none.

**Fix.** They count until the node reports, another run of it is heard, or their time-out has passed. The server asks a silent node for a report every second, so a lost last report withholds nothing for long.
An action's own time-out is known only to its node, which reports it from format 5 on.

**Cost.** A dead node's share of the limit is withheld for the time-out, where it was for a second.

**Still open.** A node that stays silent for longer may still have sockets open, or blocking code running. Waiting for its word would let one death stop a service for good.

**Test.** `AbsentCallersTest`.
