"""A client deletes an object 300 ms after its saga has ended, while other calls keep every shard committing.
The release of the step's key waited a second for another step to ride with, so the deletion got 429.
CONTROL=1 leaves the other calls out."""
import time

from harness import CONTROL, Cluster, Offer, javac, need, verdict

ROUNDS = 20

cluster = Cluster("Seats", javac("Seats.java"))
others = None if CONTROL else Offer(150, lambda i: cluster.call(f"seat/other-{i % 97}/count", {})[0] == 200, threads=20)
time.sleep(3)
refused = 0
for i in range(ROUNDS):
    saga = cluster.saga(f"book/b{i}", {"seat": f"s{i}"}, wait=20)
    need(saga["status"] == "completed", f"a booking gave {saga}")
    time.sleep(0.3)
    status, body = cluster.once(0, "POST", f"/v1/objects/seat/s{i}/close", {}, {"Idempotency-Key": f"close-{i}"})
    need(status in (200, 429), f"a deletion gave {status} {body}")
    refused += status == 429
if others:
    need(all(served for _, _, served in others.stop()), "another call failed")
# A crowded machine may hold up a release or two.
verdict(refused <= 2, f"{refused} of {ROUNDS} deletions were refused 300 ms after their sagas")
