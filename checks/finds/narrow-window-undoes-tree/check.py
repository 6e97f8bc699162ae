"""A saga with the default deadline of 30 s runs 600 children, each with a call of 0.5 s, and then three calls of 6 s.
Four clients keep its host busy, but nothing is refused. The manual says that fewer children run at once only if their
deadline allows. It fails if the saga is undone. CONTROL=1 leaves the clients out."""
import collections
import threading
import time
from harness import BASE, CONTROL, Cluster, javac, serve, until, verdict

arrivals, answers = collections.defaultdict(list), collections.Counter()


def office(path, key, body):
    arrivals[path].append(time.time())
    time.sleep({"/check": 0.5, "/slow": 6}.get(path, 0))
    return 200, {}


def work(client):
    for i in range(10**9):
        answers[c.once(0, "POST", f"/v1/objects/desk/d{client}-{i % 100}/work", {"millis": 3})[0]] += 1


serve(office)
c = Cluster("Runs", javac("Runs.java"), nodes=1, options=["--shards", 1, "--provider", f"http://127.0.0.1:{BASE}"])
for client in range(0 if CONTROL else 4):
    threading.Thread(target=work, args=(client,), daemon=True).start()
time.sleep(5)

began = time.time()
c.saga("run/r", {"items": 600})
until(lambda: c.saga("run/r")["status"] in ("completed", "compensated"), 90, 0.5)
run, children = c.saga("run/r"), min(arrivals["/slow"] or [time.time()]) - began
verdict(
    run["status"] == "completed",
    f"the children took {children:.0f} s, and the saga is {run}; the clients got {dict(answers)}",
)
