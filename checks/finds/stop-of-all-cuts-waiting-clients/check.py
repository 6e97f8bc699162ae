"""Clients wait for checkouts that the provider holds up, and all three nodes get SIGTERM at once, as from `skald down`.
Each waiting client must get an answer, which may be 503, and not a closed connection. It tries three times."""
import collections
import threading
from harness import BASE, Cluster, serve, verdict
from operating import QUICK_JVM
from shoppers import each

serve(lambda path, key, body: (500, {}))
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
got = collections.Counter()
for turn in range(3):
    stop = threading.Timer(4, c.stop_all)
    stop.start()
    answers = each(
        lambda n: c.once(n % 3, "PUT", f"/v1/sagas/checkout/o{turn}-{n}", CART, {"Prefer": "wait=20"}, 30),
        range(60),
        60,
    )
    got.update(status for status, _ in answers)
    stop.join()
    c.start_all()
verdict(not got[0], f"{got[0]} waiting clients were cut off; answers: {dict(got)}")
