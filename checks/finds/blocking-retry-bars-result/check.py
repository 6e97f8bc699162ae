"""A step charges in one piece of blocking work, which repeats the charge under its key if its token has expired. The
service answers 401, then 503, and from then on 200. The saga must complete, as on 0.4.0, since the one charge stands
and every later attempt gives its result. With CONTROL=1 there is no 503."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM

charges = []


def answer(path, key, body):
    charges.append(key)
    return {1: 401, 2: 200 if CONTROL else 503}.get(len(charges), 200), {}


serve(answer)
c = Cluster("Orders", javac("Orders.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
c.saga("order/o1", "books")
until(lambda: c.saga("order/o1")["status"] == "completed", 15)
need(len(charges) > 1 and len(set(charges)) == 1, f"the charges were {charges}")
status = c.saga("order/o1")["status"]
print(c.listing("stalled"))
verdict(status == "completed", f"the order is {status} after {len(charges)} requests")
