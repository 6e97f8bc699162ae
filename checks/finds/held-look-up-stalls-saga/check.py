"""A terminal keeps a charge's POST open until its confirmation is read. The action sends the charge, looks up the prompt and then that, and waits
for all three. It sends the same requests every time, and there is no fault. The saga must complete, as on 0.4.0, under one key.
With CONTROL=1 the confirmation does not wait for the look-up."""
import threading
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM

seen, confirmed = {"/charges": [], "/prompt": [], "/confirm": [], "/refunds": []}, threading.Event()


def answer(path, key, body):
    seen[path].append(key)
    if path == "/confirm":
        confirmed.set()
    if path == "/charges" and not confirmed.wait(60):
        return 408, {}
    return 200, {}


serve(answer)
c = Cluster("Orders", javac("Orders.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
c.saga("order/o1", CONTROL)
until(lambda: c.saga("order/o1")["status"] == "completed", 35)
need(seen["/charges"] and seen["/prompt"], f"the terminal got only {seen}")
status = c.saga("order/o1")["status"]
print(c.listing("stalled"))
verdict(
    status == "completed" and len(set(seen["/charges"])) == 1,
    f"the order is {status} after {len(seen['/prompt'])} answered look-ups and {len(seen['/confirm'])} confirmations",
)
