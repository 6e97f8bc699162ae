"""A webhook's event with an id completes a sale, whose last step is that wait. The sale expires, and the customer pays for it
again. The manual says that the new event goes to its orElse. With CONTROL=1 the plan has another wait after the payment."""
import time
import hooks
from harness import CONTROL, Cluster, javac, need, until, verdict

classes = javac("Sales.java", "../Till.java")
c = Cluster("Sales", classes, nodes=1, options=["--retention", "5s"], jvm=["-Dships=true"] * CONTROL)
time.sleep(3)
c.saga("sale/rope", "a rope")
need(hooks.pay(c, "rope", time.time(), "evt_first") == 200, "the first payment failed")
if CONTROL:
    c.ask("POST", "/v1/sagas/sale/rope/signals/shipped", "yes")
need(c.saga("sale/rope", "a rope", 5)["status"] == "completed", "the sale did not complete")
need(until(lambda: c.ask("GET", "/v1/sagas/sale/rope")[0] == 410, 90, 1), "the sale did not expire")
answer = hooks.pay(c, "rope", time.time(), "evt_second")
balance, listed = c.state("wallet/rope")["balance"], len(c.listing("stalled"))
verdict(balance == 100, f"the second payment got {answer}, the wallet has {balance}, and {listed} entries are listed")
