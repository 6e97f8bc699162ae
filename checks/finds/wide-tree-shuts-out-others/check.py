"""A tree of 100 by 1,000 sagas runs on small nodes, beside 20 single sagas a second. It fails if a node exits, the tree
does not complete, or over a tenth of the single sagas are refused or undone. CONTROL=1 has one step of 20,000."""
import collections
import time
from harness import CONTROL, Offer, until, verdict
from trees import cluster, part

c = cluster()
load = Offer(20, lambda i: c.once(i % 3, "PUT", f"/v1/sagas/timed/p{i}", part(), {"Prefer": "wait=8"}))
began = time.time()
c.saga("root/all", part(plain=20_000) if CONTROL else part(kids=[part(f"k{i}", plain=1000) for i in range(100)]))
until(lambda: len(c.alive()) < 3 or c.saga("root/all")["status"] != "running", 150, 1)
root, seconds = c.saga("root/all"), time.time() - began
answers = collections.Counter(status and body.get("detail", body["status"]) for _, _, (status, body) in load.stop())
served = answers["completed"] + answers["running"]
verdict(
    len(c.alive()) == 3 and root["status"] == "completed" and served >= 0.9 * answers.total(),
    f"after {seconds:.0f} s the root is {root}, with {len(c.alive())} nodes; single sagas got {dict(answers)}",
)
