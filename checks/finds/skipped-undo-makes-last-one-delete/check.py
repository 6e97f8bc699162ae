"""A tab has a credit of 10. A saga charges it 10 twice, and is cancelled. An undo that would leave the tab at zero
deletes it. The credit must come back, or the tab be listed. With CONTROL=1 the credit is 11, so no undo deletes."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

credit = 11 if CONTROL else 10
c = Cluster("Tabs", javac("Tabs.java"), nodes=1, jvm=QUICK_JVM)
need(c.call("tab/t/pay", {"amount": credit})[0] == 200, "the payment failed")
c.saga("order/o", "t")
need(until(lambda: c.saga("order/o").get("step") == "approval", 20), "the order is not waiting")
c.ask("POST", "/v1/sagas/order/o/cancel", {})
until(lambda: c.saga("order/o")["status"] == "compensated", 30)
time.sleep(2)
balance, stalled = c.state("tab/t")["balance"], c.listing("stalled")
verdict(
    balance == credit or stalled,
    f"the order is {c.saga('order/o')['status']}, the tab has {balance} of {credit}, and stalled: {stalled}",
)
