"""Sagas that each wait 10 s for an approval are started without a break, until every node is killed. The nodes return
once all the waits have run out. It fails if an approval then completes a saga whose start had been answered."""
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from harness import Cluster, javac, need, verdict

c = Cluster("Wire", javac("../late-signal-completes-expired-wait/Wire.java"))
started, going = [], True


def start(client):
    number = 0
    while going:
        number += 1
        wire = f"wire/w{client}-{number}"
        if c.once(client % 3, "PUT", f"/v1/sagas/{wire}", {})[0] == 202:
            started.append(wire)


threads = [threading.Thread(target=start, args=(client,), daemon=True) for client in range(12)]
for thread in threads:
    thread.start()
time.sleep(4)
for process in c.procs.values():
    process.kill()
going = False
time.sleep(11)
c.start_all()
last = started[-200:]
need(len(last) == 200, "too few sagas were started")
with ThreadPoolExecutor(20) as pool:
    taken = list(pool.map(lambda wire: c.ask("POST", f"/v1/sagas/{wire}/signals/approval", {})[0], last)).count(200)
verdict(not taken, f"of {len(last)} late approvals, {taken} got 200")
