"""The provider is at work on a charge, and answers 409, which the reader accepts. The action sends it again, and a gateway turns that
one request away with 403, a plain Refusal. The saga must not end compensated with the charge standing.
With CONTROL=1 the gateway lets it through."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM

charges, refunds = [], set()


def answer(path, key, body):
    if path == "/refunds":
        refunds.add(key)
        return 200, {}
    charges.append(key)
    return {1: 409, 2: 200 if CONTROL else 403}.get(len(charges), 200), {}


serve(answer)
c = Cluster("Orders", javac("Orders.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
c.saga("order/o1", CONTROL)
until(lambda: c.saga("order/o1")["status"] in ("completed", "compensated"), 15)
need(charges, "the card was never charged")
status, standing = c.saga("order/o1")["status"], len(set(charges)) - len(refunds)
right = {"completed": standing == 1, "compensated": standing == 0}.get(status, bool(c.listing("stalled")))
verdict(right, f"the order is {status} with {standing} charges standing")
