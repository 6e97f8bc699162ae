"""A service declares a limit of 100 calls a second, and always answers in 1.25 s. For 75 s, 78 sagas of one call start
each second. There is no fault. It fails if over 1% are refused or undone. CONTROL=1 has answers take 0.2 s."""
import time
from harness import BASE, CONTROL, Cluster, Offer, javac, need, serve, until, verdict
from operating import QUICK_JVM, settled

arrivals = []


def answer(path, key, body):
    arrivals.append(time.time())
    time.sleep(0.2 if CONTROL else 1.25)
    return 200, "done"


def start(i):
    return 200 <= c.once(i % 3, "PUT", f"/v1/sagas/order/o{i}", {})[0] < 300


def ending(i):
    return until(lambda: (status := c.saga(f"order/o{i}")["status"]) in ("completed", "compensated") and status, 40)


serve(answer)
c = Cluster("Printing", javac("Printing.java"), options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
need(settled(c), "the cluster did not settle")
for i in range(500):  # The nodes learn how long answers take.
    start(-1 - i)
    time.sleep(0.05)
began, load = time.time(), Offer(78, lambda i: (i, start(i)))
time.sleep(75)
starts = [row[2] for row in load.stop()]
refused, undone = sum(not ok for _, ok in starts), sum(ending(i) != "completed" for i, ok in starts if ok)
need(len(c.alive()) == 3, "a node has exited")
rate = sum(5 <= at - began < 75 for at in arrivals) / 70
verdict(
    refused + undone <= len(starts) / 100,
    f"of {len(starts)} sagas, {refused} were refused and {undone} undone; the service got {rate:.0f} calls a second",
)
