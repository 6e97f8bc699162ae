"""Two limited services have backlogs while a cluster of 0.6.0 is rolled to this build. At each stage the permit servers
change nodes, by a hand-over, a pause and a kill. It fails if more than a service's rate began within 980 ms, or if a
service is no longer called."""
import bisect
import collections
import os
import signal
import time
from harness import BASE, CHECKOUT, Cluster, need, serve, until, verdict
from operating import QUICK_JVM, await_format, errors, release, run
from restoring import compiled_for
from works import pause

OLD_FORMAT = 6
RATES, departures = {"/rated": 100, "/tiny": 2}, collections.defaultdict(list)


def answer(path, key, began):
    departures[path].append(began)
    return 200, "done"


def peaks():
    ordered = {path: sorted(times) for path, times in departures.items()}
    return {
        path: max(bisect.bisect(times, at + 980) - i for i, at in enumerate(times)) for path, times in ordered.items()
    }


def settle(fault):
    time.sleep(2)
    since = time.time() * 1000
    if not until(lambda: all(max(departures[path], default=0) > since for path in RATES), 30):
        verdict(False, f"a service is no longer called after {fault}")
    print(f"{fault}: at most {peaks()} began", flush=True)


def replace(node, how):
    c.kill(node, how)
    c.start(node, new_classes)
    need(c.wait_healthy(120), f"the cluster is not steady after n{node + 1} was replaced")
    settle(f"n{node + 1} replaced after {how.name}")


def lead_only(node):
    """That node then has every permit server, and loses them in a pause."""
    others = [f"n{i + 1}" for i in range(3) if i != node]
    for other in others:
        run(c, "lead-nothing", other)
    settle(f"hand-overs to n{node + 1}")
    for other in others:
        run(c, "lead-nothing", other, "--undo")
    pause(c, node, 3)
    settle(f"a pause of n{node + 1}")


old = os.environ.get("OLD") or release("0.6.0")
old_classes, new_classes = (compiled_for(each, "../rates-bound-departures/Stamped.java", 1) for each in (old, CHECKOUT))
serve(answer)
c = Cluster("Stamped", old_classes, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM, checkout=old)
await_format(c, OLD_FORMAT)
for i in range(400):
    need(c.call(f"job/{i}/submit", {})[0] == 200, "a job was not accepted")
settle("the start")
replace(0, signal.SIGTERM)
lead_only(0)
replace(1, signal.SIGKILL)
lead_only(2)
replace(2, signal.SIGTERM)
need(until(lambda: c.ask("GET", "/v1/admin/builds")[1]["format"] > OLD_FORMAT, 60), "the format did not change")
lead_only(1)
wrong = [path for path, peak in peaks().items() if peak > RATES[path]] + errors(c)
verdict(not wrong, f"at most {peaks()} began: {len(wrong)} faults {wrong[:5]}")
