"""Two limited services have backlogs while leaders hand over, shards split, and each node is paused and killed. Each
request says when its attempt began. It fails if more than a service's rate began within 980 ms, or if a service is no
longer called. It also prints the most that arrived in that time, which has no limit."""
import bisect
import collections
import time
from harness import BASE, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM, errors, run
from works import pause, restart, split_any

RATES = {"/rated": 100, "/tiny": 2}
departures, arrivals = collections.defaultdict(list), collections.defaultdict(list)


def answer(path, key, began):
    departures[path].append(began)
    arrivals[path].append(time.time() * 1000)
    return 200, "done"


def peaks(times_by_path):
    ordered = {path: sorted(times) for path, times in times_by_path.items()}
    return {
        path: max(bisect.bisect(times, at + 980) - i for i, at in enumerate(times)) for path, times in ordered.items()
    }


def settle(fault):
    time.sleep(3)
    since = time.time() * 1000
    if not until(lambda: all(max(departures[path], default=0) > since for path in RATES), 30):
        verdict(False, f"a service is no longer called after {fault}")
    print(f"{fault}: at most {peaks(departures)} began, and {peaks(arrivals)} arrived", flush=True)


serve(answer)
options = ["--provider", f"http://127.0.0.1:{BASE}", "--loops", 2]
c = Cluster("Stamped", javac("Stamped.java"), options=options, jvm=QUICK_JVM)
for i in range(300):
    need(c.call(f"job/{i}/submit", {})[0] == 200, "a job was not accepted")
settle("the start")
for i in range(3):
    node = f"n{i + 1}"
    run(c, "lead-nothing", node)
    split_any(c)
    settle(f"a hand-over by {node}")
    run(c, "lead-nothing", node, "--undo")
    for seconds in 0.3, 0.8, 3:
        pause(c, (i + 1) % 3, seconds)
        settle(f"a pause of {seconds} s")
    restart(c, i)
    c.wait_healthy(20)
    settle(f"a kill of {node}")
wrong = [path for path, peak in peaks(departures).items() if peak > RATES[path]] + errors(c)
verdict(not wrong, f"at most {peaks(departures)} began, and {peaks(arrivals)} arrived: {len(wrong)} faults {wrong[:5]}")
