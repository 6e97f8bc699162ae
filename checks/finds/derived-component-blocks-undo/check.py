"""On 0.5.0 a sale reserves stock, whose constructor derives a Pattern with @JsonIgnore. After an upgrade at a stop, the unchanged
program must not start, and the message must name the component. It must start once that is a method. The sale is then cancelled, and the stock must come back."""

import atexit
import os
from harness import CHECKOUT, Cluster, need, skald, until, verdict
from operating import release
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.5.0")
c = Cluster("Shop", compiled_for(old, "Shop.java", 1), nodes=1, start=False, checkout=old)
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir, checkout=old)[0] == 0, "the cluster did not start")
c.saga("sale/1", "book")
need(until(lambda: c.state("stock/book")["held"] == 1, 10), "0.5.0 reserved nothing")


def upgrade(number):
    skald("down", "--dir", c.dir)
    rc, said = skald("upgrade", "--dir", c.dir, "--classpath", compiled_for(CHECKOUT, "Shop.java", number))
    return (rc, said) if rc else skald("up", "--dir", c.dir)


rc, said = upgrade(1)
if rc == 0 or "Stock.compiled" not in said:
    verdict(False, f"the unchanged program's upgrade exited with {rc}: {said[-300:]}")
rc, said = upgrade(2)
cancel = c.ask("POST", "/v1/sagas/sale/1/cancel")
need(cancel[0] in (200, 202), str(cancel))
undone = until(lambda: c.saga("sale/1")["status"] == "compensated", 15)
stock = c.state("stock/book")
verdict(
    rc == 0 and undone and stock == {"held": 0, "regions": "EU|UK"},
    f"upgrade exited with {rc}; the sale is {c.saga('sale/1')}, and the stock {stock}",
)
