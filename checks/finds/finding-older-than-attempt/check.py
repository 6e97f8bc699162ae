"""A checkout's charge keeps failing, and is listed. An operator rightly finds it not applied, and says so while the next attempt is under way.
The provider applies that attempt, and its answer is lost. Her finding is older than that, so it must not be recorded: the checkout must not
be undone with its card charged. CONTROL=1: the answer arrives."""
import threading
import time
from harness import BASE, CONTROL, Cluster, need, until, verdict
from restoring import Provider, resolve, stalled_calls

provider, mended, under_way = Provider(), threading.Event(), threading.Event()


def slowly(path, key, body):
    if not mended.is_set():
        return 500, {}
    under_way.set()
    time.sleep(5)


provider.before = slowly
provider.after = lambda path, key, body: None if CONTROL else (504, {})
c = Cluster(nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"])
c.call("stock/s/restock", {"quantity": 1})
cart = {"customer": "ada", "lines": [{"sku": "s", "quantity": 1}], "walletAmount": 0, "cardAmount": 5}
c.saga("checkout/17", cart | {"card": "ok", "address": {"country": "GB"}})
listed = until(lambda: stalled_calls(c), 20)
need(listed, "the charge was not listed")
mended.set()
need(under_way.wait(20) and not provider.ledger, "no attempt is under way")
print(resolve(c, listed[0], "--not-applied", still_true=False)[1])
time.sleep(2)
status = c.saga("checkout/17")
verdict(
    status["status"] != "compensated" or not provider.ledger,
    f"the ledger is {provider.ledger}; the checkout is {status}",
)
