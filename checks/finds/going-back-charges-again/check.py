"""Tidewell is backed up on 0.3.0 and upgraded, and a checkout is charged. The operator goes back, by restoring that backup with 0.3.0,
and the client repeats its checkout. The card must not be charged twice.
OLD may name a built checkout of 0.3.0."""
import json
from harness import BASE, Cluster, need, verdict
from restoring import Provider, back_up, earlier_release, lose_and_restore, operate

provider, old = Provider(), earlier_release("2f0a96ce")
c = Cluster(nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"], checkout=old)
c.call("stock/s/restock", {"quantity": 1})
cart = {"customer": "ada", "lines": [{"sku": "s", "quantity": 1}], "walletAmount": 0, "cardAmount": 5}
cart |= {"card": "ok", "address": {"country": "GB"}}
backup = back_up(c, checkout=old)
c.stop_all()
operate(c, "upgrade")
c.file = json.load(open(c.dir + "/cluster.json"))
c.start_all()
need(c.saga("checkout/17", cart, wait=20).get("status") == "completed", "the checkout did not complete")
lose_and_restore(c, backup, checkout=old)
print(operate(c, "release-calls", checkout=old))
c.saga("checkout/17", cart, wait=10)
keys = provider.keys("17", "/v1/charges")
verdict(len(keys) == 1, f"charged under {keys}")
