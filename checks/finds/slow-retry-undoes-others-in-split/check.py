"""A bank answers 20 charges a second at once. It answers one with 500, and takes 9 s over its retry. Meanwhile its shard
splits or, with CHANGE=lead, hands its leadership over. It fails if any other checkout, whose charge may take 5 s, is
undone or refused. With CONTROL=1 the shard does not change."""
import os
import time
from harness import BASE, CONTROL, Cluster, Offer, javac, need, serve, until, verdict
from operating import QUICK_JVM, settled

asked, retried = {}, []


def bank(path, key, body):
    if body["id"] not in asked:
        asked[body["id"]] = time.time()
        if body["id"] == "slow":
            return 500, {}
    elif body["id"] == "slow" and not retried:
        retried.append(key)
        time.sleep(9)
    return 200, {}


def start(i):
    return i, c.once(i % 3, "PUT", f"/v1/sagas/checkout/c{i}", {})[0]


serve(bank)
c = Cluster(
    "Shop",
    javac("../slow-call-undoes-others-in-split/Shop.java"),
    options=["--provider", f"http://127.0.0.1:{BASE}"],
    jvm=QUICK_JVM,
)
need(settled(c), "the cluster did not settle")
shards = c.ask("GET", "/v1/routes")[1]["shards"]
load = Offer(20, start, 40)
time.sleep(8)
c.saga("checkout/slow", {})
need(until(lambda: retried, 3), "the slow charge did not reach the bank")
if not CONTROL and os.environ.get("CHANGE") == "lead":
    for node in "n3", "n2":
        c.ask("POST", f"/v1/admin/nodes/{node}/lead-nothing")
elif not CONTROL:
    for shard in shards:
        c.ask("POST", f"/v1/admin/shards/{shard['start']}-{shard['end']}/split")
time.sleep(16)
starts = [result for _, _, result in load.stop()]
refused = [i for i, status in starts if status == 429]
ends = [c.saga(f"checkout/c{i}", {}, wait=20) for i, status in starts if status in (200, 202)]
undone = [end for end in ends if end["status"] != "completed"]
longest = max(asked.get(f"c{i}", 0) - due for due, _, (i, _) in load.rows)
now = len(c.ask("GET", "/v1/routes")[1]["shards"])
verdict(
    not undone and not refused,
    f"{len(shards)} shards became {now}; of {len(starts)} sound checkouts, {len(undone)} were undone and "
    f"{len(refused)} refused, and a charge waited up to {longest:.1f} s {undone[:1]}",
)
