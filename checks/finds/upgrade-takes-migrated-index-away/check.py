"""On 0.4.0, a large and a small sale wait for half the retention, and complete. An index has the large one. The unchanged
program then moves to this build. Its index must answer within 10 s. The input has a migration, unless CONTROL=1."""
import os
import time
from harness import CHECKOUT, CONTROL, Cluster, need, until, verdict
from operating import release
from restoring import compiled_for

RETENTION = 60
old = os.environ.get("OLD") or release("0.4.0")
before, after = (compiled_for(each, "Shop.java", 2 if CONTROL else 1) for each in (old, CHECKOUT))
c = Cluster("Shop", before, nodes=1, options=["--retention", f"{RETENTION}s"], checkout=old)


def find():
    status, page = c.ask("GET", "/v1/indexes/sale/large")
    return [row["id"] for row in page["sagas"]] if status == 200 else (status, page["detail"])


sales = {"large": 500, "small": 5}
for name, cents in sales.items():
    c.saga("sale/" + name, {"cents": cents})
began = time.time()
time.sleep(RETENTION / 2)
for name in sales:
    need(c.ask("POST", f"/v1/sagas/sale/{name}/signals/paid", "yes")[0] == 200, "the signal failed")
time.sleep(began + RETENTION + 1 - time.time())
need(find() == ["large"], f"0.4.0 gave {find()}")
c.stop_all()
c.start_all(after)
answered = until(lambda: find() == ["large"], 10)
found, stalled = find(), c.listing("stalled")
need(c.saga("sale/large").get("status") == "completed", "the sale expired too soon")
verdict(answered, f"the index gives {found}; stalled: {stalled}")
