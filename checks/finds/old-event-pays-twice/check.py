"""0.4.0 credits a payment to a wallet. After the upgrade such events go first to a sale, and else to that wallet. The provider
repeats the event once it is nine tenths of the retention old. It fails if the sale takes the payment too.
With CONTROL=1 the event is an hour old."""
import os
import time
from harness import CHECKOUT, CONTROL, Cluster, need, verdict
from hooks import pay
from operating import release
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.4.0")
before, after = compiled_for(old, "Shop.java", 1), compiled_for(CHECKOUT, "Shop.java", 2)
c = Cluster("Shop", before, nodes=1, checkout=old)
c.saga("sale/ann", "book")
time.sleep(3)
too_old_at = time.time() + 15
created = too_old_at - 3600 * (1 if CONTROL else 21.6)
need(pay(c, "ann", created) == 200, "0.4.0 did not deliver the event")
c.stop_all()
c.start_all(after)
time.sleep(max(5, too_old_at + 3 - time.time()))
answer = pay(c, "ann", created)
time.sleep(1)
status, balance = c.saga("sale/ann")["status"], c.state("wallet/ann")["balance"]
verdict(
    status != "completed" and balance == 100,
    f"the repeat of a payment of 100 got {answer}, the sale is {status}, and the wallet has {balance}",
)
