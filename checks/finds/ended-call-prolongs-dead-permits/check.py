"""A service allows four calls in flight, with the default time-out of 10 s. Each node makes an audit call, which has a
time-out of 30 minutes and is answered at once. Later a node dies with four ordinary calls open. 20 s after that, ten
sagas start. It fails unless they complete or are refused. CONTROL=1 leaves the audit calls out."""
import collections
import time
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM, settled

LIMIT, callers = 4, collections.defaultdict(list)


def answer(path, key, body):
    callers[body["job"].rstrip("0123456789")].append(int(path.split("=")[1]))
    time.sleep(3 if body["job"] == "poster" else 0)
    return 200, "done"


def ending(i):
    return until(lambda: (status := c.saga(f"order/o{i}")["status"]) in ("completed", "compensated") and status, 40)


serve(answer)
c = Cluster("Printing", javac("Printing.java"), options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
need(settled(c), "the cluster did not settle")
for i in range(20):
    c.call(f"job/early{i}/submit", {"audit": not CONTROL})
need(until(lambda: len(callers["early"]) >= 20, 20), "the early calls were not made")
time.sleep(8)
for _ in range(LIMIT):
    c.call("job/poster/submit", {"audit": False})
need(until(lambda: len(callers["poster"]) == LIMIT, 2.5), "the four calls were not made")
c.kill(next(i for i in c.procs if c.procs[i].pid == callers["poster"][0]))
died = time.time()
time.sleep(20)
accepted = [i for i in range(10) if 200 <= c.ask("PUT", f"/v1/sagas/order/o{i}", {}, seconds=0)[0] < 300]
undone = sum(ending(i) != "completed" for i in accepted)
need(len(c.alive()) == 2, "another node has exited")
calls = len(callers["poster"]) - LIMIT + len(callers["o"])
verdict(
    undone == 0 and calls > 0,
    f"{undone} of {len(accepted)} accepted sagas were undone, and the service got {calls} calls "
    f"in the {time.time() - died:.0f} s after the death",
)
