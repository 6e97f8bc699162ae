"""Twenty sagas with a deadline of 5 s are in an optional wait of 6 s, when every node is paused for 13 s.
It fails if one is undone at its wait, where the deadline does not run. With CONTROL=1 the pause takes 7 s, and so
outlasts only the wait."""
import signal
import time
from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Sale", javac("Sale.java"))
sales = [f"sale/s{i}" for i in range(20)]
for sale in sales:
    c.saga(sale, {})
need(until(lambda: all(c.saga(sale).get("step") == "authenticated" for sale in sales), 3), "the sagas do not wait")
for process in c.procs.values():
    process.send_signal(signal.SIGSTOP)
time.sleep(7 if CONTROL else 13)
for process in c.procs.values():
    process.send_signal(signal.SIGCONT)
ends = [c.saga(sale, {}, wait=20) for sale in sales]
wrong = [end for end in ends if end["status"] != "completed"]
verdict(not wrong, f"{len(wrong)} of {len(sales)} did not go on after their wait {wrong[:1]}")
