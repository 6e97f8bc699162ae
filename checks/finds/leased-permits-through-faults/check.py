"""Three limited services have backlogs while leaders hand over, shards split, and each node is paused and killed.
It fails if a second's arrivals pass a rate by over a fifth (they may bunch on the way), if a limit in flight is passed
while no node is silent, or if a service is no longer called after a step."""
import bisect
import collections
import functools
import random
import threading
import time
from harness import BASE, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM, errors, run
from works import pause, restart

RATES, IN_FLIGHT = {"/rated": 100, "/tiny": 2}, {"/narrow": 40, "/tiny": 1}
SECONDS = {"/rated": 0, "/narrow": 3, "/tiny": 0.3}
arrivals, now_open, most_open = collections.defaultdict(list), collections.Counter(), collections.Counter()
lock, wrong = threading.Lock(), []


def answer(path, key, body):
    with lock:
        arrivals[path].append(time.time())
        now_open[path] += 1
        most_open[path] = max(most_open[path], now_open[path])
    time.sleep(SECONDS[path] * random.uniform(0.3, 1.3))
    with lock:
        now_open[path] -= 1
    return 200, "done"


def split_all():
    for shard in c.ask("GET", "/v1/routes")[1]["shards"]:
        c.ask("POST", f"/v1/admin/shards/{shard['start']}-{shard['end']}/split")


def step(name, action, silent=False):
    most_open.clear()
    began = time.time()
    action()
    time.sleep(5)
    ended = time.time()
    if not until(lambda: all(arrivals[path][-1] > ended for path in SECONDS), 20):
        wrong.append(f"{name}: a service is no longer called")
    peaks = {}
    for path, limit in RATES.items():
        times = [at for at in arrivals[path] if at > began - 1]
        peaks[path] = max((bisect.bisect(times, at + 0.98) - i for i, at in enumerate(times)), default=0)
        peaks[path + " mean"] = round(len(times) / (time.time() - began + 1), 1)
        if peaks[path] > 1.2 * limit:
            wrong.append(f"{name}: {path} had {peaks[path]} in a second")
    if not silent:
        wrong.extend(f"{name}: {p} had {most_open[p]} open" for p, limit in IN_FLIGHT.items() if most_open[p] > limit)
    print(f"{name}: in a second {peaks}, open {dict(most_open)}", flush=True)


serve(answer)
options = ["--provider", f"http://127.0.0.1:{BASE}", "--loops", 2]
c = Cluster("Limited", javac("Limited.java"), options=options, jvm=QUICK_JVM)
for i in range(300):
    need(c.call(f"job/{i}/submit", {"rated": 80, "narrow": 20, "tiny": 2})[0] == 200, "a job was not accepted")
step("nothing", lambda: None)
for node in "n1", "n2", "n3":
    step(f"{node} hands over", functools.partial(run, c, "lead-nothing", node))
    run(c, "lead-nothing", node, "--undo")
step("splits", split_all)
for seconds in 0.8, 3:
    for i in range(3):
        step(f"n{i + 1} paused for {seconds} s", functools.partial(pause, c, i, seconds), silent=True)
for i in range(3):
    step(f"n{i + 1} killed", functools.partial(restart, c, i), silent=True)
    c.wait_healthy(20)
wrong += errors(c)
verdict(not wrong, f"{len(wrong)} faults {wrong[:8]}")
