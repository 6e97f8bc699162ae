"""On 0.4.0, a large and a small sale wait for half the retention, and complete. An index has the large one. The unchanged
program then moves to this build, when neither sale's input is left. The index must give 409 and list a sale until they expire,
and then answer. With CONTROL=1 the sales' inputs are still there, so it must answer at once."""
import os
import time
from harness import CHECKOUT, CONTROL, Cluster, need, until, verdict
from operating import release
from restoring import compiled_for

RETENTION = 60
old = os.environ.get("OLD") or release("0.4.0")
before, after = (compiled_for(each, "Shop.java", 1) for each in (old, CHECKOUT))
c = Cluster("Shop", before, nodes=1, options=["--retention", f"{RETENTION}s"], checkout=old)


def find():
    status, page = c.ask("GET", "/v1/indexes/sale/large")
    return [row["id"] for row in page["sagas"]] if status == 200 else (status, page["detail"])


sales = {"large": 500, "small": 5}
for name, cents in sales.items():
    c.saga("sale/" + name, {"cents": cents})
began = time.time()
time.sleep(0 if CONTROL else RETENTION / 2)
for name in sales:
    need(c.ask("POST", f"/v1/sagas/sale/{name}/signals/paid", "yes")[0] == 200, "the signal failed")
time.sleep(2 if CONTROL else began + RETENTION + 1 - time.time())
need(find() == ["large"], f"0.4.0 gave {find()}")
c.stop_all()
c.start_all(after)
answered = until(lambda: find() == ["large"], 10)
found, stalled = find(), c.listing("stalled")
need(c.saga("sale/large").get("status") == "completed", "the sale expired too soon")
waited = found[0] == 409 and bool(stalled) and until(lambda: find() == [] and not c.listing("stalled"), RETENTION)
verdict(answered if CONTROL else waited, f"the index gave {found}, with {stalled} listed, and then {find()}")
