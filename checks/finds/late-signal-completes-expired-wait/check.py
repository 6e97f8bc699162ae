"""Sixty sagas each wait 10 s for an approval. Every node is paused, and clients first send the approvals at least 3 s
after the waits have run out. It fails if such an approval completes its saga. With CONTROL=1 no node is paused."""
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from harness import CONTROL, Cluster, javac, need, verdict

c = Cluster("Wire", javac("Wire.java"))
wires = [f"wire/w{i}" for i in range(60)]
need(all(c.saga(wire, {}).get("step") == "approval" for wire in wires), "the sagas do not wait")
paused = [] if CONTROL else c.procs.values()
for process in paused:
    process.send_signal(signal.SIGSTOP)
time.sleep(13)
with ThreadPoolExecutor(len(wires)) as pool:
    answers = pool.map(lambda wire: c.ask("POST", f"/v1/sagas/{wire}/signals/approval", {})[0], wires)
    time.sleep(1)
    for process in paused:
        process.send_signal(signal.SIGCONT)
    taken = list(answers).count(200)
completed = sum(c.saga(wire, {}, wait=20)["status"] == "completed" for wire in wires)
verdict(not taken + completed, f"of {len(wires)} late approvals, {taken} got 200 and {completed} completed their saga")
