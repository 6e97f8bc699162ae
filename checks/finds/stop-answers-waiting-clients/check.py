"""Clients wait for checkouts that the provider holds up, through every node, and one node after another is stopped with SIGTERM.
Every client that waits on the stopping node must get its saga's status. Those on other nodes must go on waiting, and hear of the end."""
import collections
import concurrent.futures
import threading
import time
from harness import BASE, Cluster, need, serve, verdict
from operating import QUICK_JVM

go = threading.Event()
serve(lambda path, key, body: (200, {"id": key}) if go.is_set() else (500, {}))
c = Cluster(options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
c.call("stock/s/restock", {"quantity": 10**6})
CART = {
    "customer": "c",
    "lines": [{"sku": "s", "quantity": 1}],
    "walletAmount": 0,
    "cardAmount": 1,
    "card": "ok",
    "address": {"country": "GB"},
}


def wait(node, order, start):
    request = ("PUT", f"/v1/sagas/checkout/{order}", CART) if start else ("GET", f"/v1/sagas/checkout/{order}", None)
    status, body = c.once(node, *request, {"Prefer": "wait=40"}, timeout=50)
    return node, status, body.get("status") if status else body[:30]


wrong = []
for stopped in range(3):
    go.clear()
    orders = [f"o{stopped}-{n}" for n in range(30)]
    for order in orders:
        need("status" in c.saga("checkout/" + order, CART), "a start failed")
    with concurrent.futures.ThreadPoolExecutor(200) as pool:
        waits = [pool.submit(wait, node, order, start) for node in range(3) for order in orders for start in (0, 1)]
        time.sleep(2)
        c.kill(stopped, 15)
        go.set()
    got = collections.Counter(answer.result() for answer in waits)
    print(dict(got), flush=True)
    wrong += [a for a in got if a[2] not in (("running",) if a[0] == stopped else ("completed", "compensated"))]
    c.start(stopped)
    need(c.wait_healthy(), "it did not return")
verdict(not wrong, f"unexpected answers (node, status, saga): {wrong}")
