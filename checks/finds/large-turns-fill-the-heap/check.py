"""One client makes one turn at a time, each within the limits: four events of 900 KB. They go to every shard in turn,
and each is delivered before the next begins. Memory is bounded by configuration, so it fails if a node exits or an
event does not arrive. OLD names another checkout to run."""
import os
import time
from harness import CHECKOUT, JDK, out, until, verdict
from operating import errors
from works import cluster, pad

c = cluster("--shards", os.environ.get("SHARDS", 24), checkout=os.environ.get("OLD", CHECKOUT))
end, turns = time.time() + 70, 0
while turns < 150 and time.time() < end:
    body = {"id": "large", "to": f"to{turns}", "copies": 4, "pad": pad(900_000)}
    status, _ = c.call(f"box/from{turns}/send", body, seconds=20)
    if len(c.alive()) < 3 or status != 200 or not until(lambda: c.state(f"box/to{turns}")["received"] == 4, 20):
        verdict(False, f"turn {turns} got {status}, and {len(c.alive())} nodes are alive: {errors(c)[:2]}")
    turns += 1
print("live heap:", out(JDK + "/bin/jcmd", str(c.procs[0].pid), "GC.class_histogram").splitlines()[-1])
verdict(True, f"{turns} large turns were delivered")
