"""A step's only request is applied, and answered with 202. Its reader throws RetryLater, and the action makes a Refusal
of that. It has a reader and a 2xx, so it is in doubt. The check fails if the saga is compensated with the card charged.
With CONTROL=1 the card is declined."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM

charges, refunds = [], set()


def answer(path, key, body):
    if path == "/refunds":
        refunds.add(key)
        return 200, {}
    charges.append(key)
    return (402 if CONTROL else 202 if len(charges) == 1 else 200), {}


serve(answer)
c = Cluster("Orders", javac("Orders.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
c.saga("order/o1", "books")
until(lambda: c.saga("order/o1")["status"] in ("completed", "compensated"), 15)
need(charges, "no charge was asked for")
status, standing = c.saga("order/o1")["status"], 0 if CONTROL else len(set(charges)) - len(refunds)
verdict(status != "compensated" or not standing, f"the order is {status} with {standing} charges standing")
