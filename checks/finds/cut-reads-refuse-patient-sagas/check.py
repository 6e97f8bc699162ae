"""A service answers every read, but for 30 s takes 1.5 s to do so. Sales, at 100 a second, take a default after 1 s.
Loans, at 10 a second, need the same read and have 10 s. It fails if over a fiftieth of the loans are refused or undone.
With CONTROL=1 sales wait for 3 s."""
import collections
import time
from harness import BASE, CONTROL, Cluster, Offer, javac, need, serve, until, verdict

seconds = 0.01
serve(lambda path, key, body: time.sleep(seconds) or (200, 1))
jvm = [f"-Dbureau=http://127.0.0.1:{BASE}/score", f"-Dwithin={3 if CONTROL else 1}"]
c = Cluster("Scores", javac("Scores.java"), nodes=1, memory="1GiB", options=["--shards", 1], jvm=jvm)
sales = Offer(100, lambda i: c.once(0, "PUT", f"/v1/sagas/sale/s{i}", {}), threads=30)
loans = Offer(10, lambda i: (i, c.once(0, "PUT", f"/v1/sagas/loan/l{i}", {})[0]), threads=30)


def keeps_up():
    """A cold node that is short of CPU refuses starts for its own sake, whatever the service does."""
    now = time.time()
    answers = [status for due, _, (status, _) in list(sales.rows) if due > now - 5]
    return len(answers) > 480 and all(status in (200, 202) for status in answers)


need(until(keeps_up, 90, step=0.5), "the node can't take the load even while the service is prompt")
seconds, began = 1.5, time.time()
time.sleep(30)
starts = [answer for due, _, answer in loans.stop() if due >= began]
sales.stop()
until(lambda: not c.listing("running"), 30, step=1)
ends = collections.Counter(c.saga(f"loan/l{i}")["status"] if status in (200, 202) else status for i, status in starts)
verdict(ends["completed"] >= 0.98 * len(starts), f"{len(starts)} loans ended {dict(ends)}")
