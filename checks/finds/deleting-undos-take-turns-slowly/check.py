"""A client names a draft. Then 200 children of a saga each run a step on it, whose undo deletes it, and the saga is
cancelled, with no fault. Fails unless it is undone within 45 s. With CONTROL=1 the client does not name the draft."""
import time

from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Trips", javac("Trips.java"), nodes=1)
if not CONTROL:
    need(c.call("draft/d/name", {"title": "Oslo"})[0] == 200, "the draft was not named")
c.saga("trip/t", 200)
need(until(lambda: c.saga("trip/t").get("step") == "confirm", 20), "the trip does not wait")
need(c.ask("POST", "/v1/sagas/trip/t/cancel")[0] == 200, "the trip was not cancelled")
began = time.time()
undone = until(lambda: c.saga("trip/t")["status"] == "compensated", 45)
verdict(
    undone,
    f"after {time.time() - began:.0f} s, {c.state('draft/d')['travellers']} of 200 steps are left to undo, "
    f"and {len(c.listing('stalled'))} are listed",
)
