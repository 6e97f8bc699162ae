"""Sagas with a deadline of ten minutes start at 20 a second while a new build is rolled over three nodes. Their plans
pass the list of an `each` step's results on as it is, in the saga's result or in the next step's message. Old nodes
can't read the new build's results, so those sagas must wait for the roll. Fails if any is undone.
With CONTROL=1 the plans call List.copyOf first."""

import collections
import time

from harness import CONTROL, Cluster, Offer, build, need, verdict
from operating import QUICK_JVM


def start(number):
    path = ("result", "message")[number % 2] + ("-copied" if CONTROL else "") + f"/b{number}"
    basket = {"skus": [f"a{number}", f"z{number}"]}
    c.saga(path, basket)
    return path, basket


new = build("Baskets.java", 2)
c = Cluster("Baskets", build("Baskets.java", 1), options=["--shards", 6], jvm=QUICK_JVM)
load = Offer(20, start)
for node in range(3):
    time.sleep(1)
    c.kill(node, 15)
    c.start(node, new)
    need(c.wait_healthy(), "a node did not come back")
ends = {path: c.saga(path, basket, wait=30) for _, _, (path, basket) in load.stop()}
# A receipt from before the migration gets 410, which says that its saga completed.
others = [end for end in ends.values() if end["status"] not in ("completed", "compensated", 410)]
need(not others, f"a saga did not end: {others[:1]}")
undone = {path: end["reason"] for path, end in ends.items() if end["status"] == "compensated"}
print({path.split("/")[0]: reason for path, reason in undone.items()})
kinds = dict(collections.Counter(path.split("/")[0] for path in undone))
verdict(not undone, f"the roll undid {len(undone)} of {len(ends)} sound sagas: {kinds}")
