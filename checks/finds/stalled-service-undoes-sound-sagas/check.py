"""60 sales a second each have a fraud check at one service, and then a charge, within 3 s, at a bank that answers at once.
The fraud service stands still for 8 s, well within the sales' deadline of 30 s, and then answers all that it holds.
It fails if sales are undone. CONTROL=1 leaves the stall out."""

import collections
import time

from harness import BASE, CONTROL, Cluster, Offer, javac, need, serve, until, verdict
from operating import QUICK_JVM

RATE, STALL, up_at, charged = 60, 0 if CONTROL else 8, 0, set()


def fraud(path, key, body):
    time.sleep(max(0, up_at - time.time()))
    return 200, "sound"


def bank(path, key, body):
    charged.add(body.get("sale"))
    return 200, key


serve(bank)
serve(fraud, port=BASE + 1)
options = ["--provider", f"http://127.0.0.1:{BASE}", "--app", f"fraud=http://127.0.0.1:{BASE + 1}"]
c = Cluster("Shop", javac("Shop.java"), 1, options, QUICK_JVM)
for i in range(60):
    need(c.saga(f"sale/warm{i}", {}, 20)["status"] == "completed", "the cluster did not serve")
load = Offer(RATE, lambda i: (f"s{i}", c.once(0, "PUT", f"/v1/sagas/sale/s{i}", {})[0]))
time.sleep(12)
up_at = time.time() + STALL
time.sleep(STALL + 8)
starts = [row[2] for row in load.stop()]
need(until(lambda: not c.listing("running"), 40, 1), "some sales did not end")
ends = {sale: c.saga("sale/" + sale) for sale, status in starts if status in (200, 202)}
undone = {sale: end["reason"] for sale, end in ends.items() if end["status"] != "completed"}
print("starts:", dict(collections.Counter(status for _, status in starts)))
print("reasons:", collections.Counter(undone.values()).most_common(3))
verdict(
    not undone,
    f"{len(undone)} of {len(ends)} sales were undone, and the bank never heard of {len(undone.keys() - charged)} of those",
)
