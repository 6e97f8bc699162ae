"""The provider takes a refund with 202, and then declines its key for good. The undo swallows that answer to its resend.
The saga must not end compensated, and must be listed. With CONTROL=1 the refund succeeds."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM

refunds = []


def answer(path, key, body):
    if path != "/refunds":
        return 200, {}
    refunds.append(key)
    return (202 if len(refunds) == 1 else 200 if CONTROL else 402), {}


serve(answer)
c = Cluster("Orders", javac("Orders.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
c.saga("order/o1", False)
until(lambda: c.saga("order/o1")["status"] == "compensated" or c.listing("stalled"), 15)
need(len(refunds) > 1, "the refund was not sent again")
status = c.saga("order/o1")["status"]
right = status == "compensated" if CONTROL else status == "compensating" and bool(c.listing("stalled"))
verdict(right, f"the order is {status} after {len(refunds)} requests for its refund")
