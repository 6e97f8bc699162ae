"""On 0.4.0, a webhook's payment completes a sale, and its repeat has no effect. The signal has a WRITE_ONLY field.
The same source is rebuilt and deployed with this release, and the provider repeats the event again. It fails if the payment is then
credited to the wallet too. CONTROL=1 leaves the annotation out."""
import os
import time
from harness import CHECKOUT, CONTROL, Cluster, need, verdict
from hooks import pay
from operating import release, run
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.4.0")
before, after = (compiled_for(each, "Sales.java", 2 if CONTROL else 1) for each in (old, CHECKOUT))
c = Cluster("Sales", before, checkout=old)
c.saga("sale/ann", "book")
time.sleep(3)
created = time.time()
need(pay(c, "ann", created) == 200 and pay(c, "ann", created) == 200, "0.4.0 did not deliver the event")
need(c.saga("sale/ann")["status"] == "completed" and c.state("wallet/ann")["balance"] == 0, "0.4.0 paid wrongly")
run(c, "upgrade", "--classpath", after)
for node in range(c.n):
    c.kill(node, 15)
    c.start(node)
    need(c.wait_healthy(), "a node did not come back")
time.sleep(3)
answer = pay(c, "ann", created)
time.sleep(1)
status, balance = c.saga("sale/ann")["status"], c.state("wallet/ann")["balance"]
verdict(
    balance == 0, f"the repeat of a payment of 100 got {answer}, the sale is {status}, and the wallet has {balance}"
)
