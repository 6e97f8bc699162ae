"""Payments come at 100 a second for 30 s, stop for 12 s, and then come at 300 a second for 10 s. Nothing fails, and the
bank, which declares 1,000 a second, answers in 10 ms. It fails if over a fiftieth of the rush is refused or undone.
With CONTROL=1 the rush follows at once."""
import collections
import time
from harness import BASE, CONTROL, Cluster, Offer, javac, serve, until, verdict

serve(lambda path, key, body: time.sleep(0.01) or (200, 1))
jvm = [f"-Dbank=http://127.0.0.1:{BASE}"]
c = Cluster("Payments", javac("Payments.java"), nodes=1, memory="1GiB", options=["--shards", 1], jvm=jvm)


def pay(name, rate, seconds):
    load = Offer(rate, lambda i: (f"pay/{name}{i}", c.once(0, "PUT", f"/v1/sagas/pay/{name}{i}", {})[0]), threads=30)
    time.sleep(seconds)
    return [answer for _, _, answer in load.stop()]


pay("calm", 100, 30)
time.sleep(0 if CONTROL else 12)
starts = pay("rush", 300, 10)
until(lambda: not c.listing("running"), 30, step=1)
ends = collections.Counter(c.saga(path)["status"] if status in (200, 202) else status for path, status in starts)
verdict(ends["completed"] >= 0.98 * len(starts), f"the rush's {len(starts)} payments ended {dict(ends)}")
