"""A request gets 401, is sent again with a new token, and gets a plain decline. Nothing was applied,
so the saga must end compensated, as on 0.4.0. With CONTROL=1 the first token is good."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM

seen = []


def answer(path, key, body):
    seen.append(path)
    if path == "/token":
        return 200, {}
    return (400 if CONTROL or seen.count(path) > 1 else 401), {}


serve(answer)
c = Cluster("Orders", javac("Orders.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
c.saga("order/o1", True)
until(lambda: c.saga("order/o1")["status"] == "compensated", 15)
need("/room" in seen, f"the provider got only {seen}")
status = c.saga("order/o1")["status"]
print(c.listing("stalled"))
verdict(status == "compensated", f"the order is {status} after the booking was declined")
