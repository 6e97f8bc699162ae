"""n1 is suspended with both its clocks for 35 s, just as n3 dies. As it wakes, and before it has heard n2, it is asked to start sagas that
wait 30 s for a signal. Then n3 returns. It fails if one of them times out early. CONTROL=1 only pauses n1, so that its clocks run on.
It needs gcc."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from harness import CONTROL, HERE, TMP, Cluster, javac, need, out, verdict

SUSPENSION, WAIT = 35, 30
ORDERS = [f"order/o{i}" for i in range(24)]

library, lost = TMP + "/suspend.so", open(TMP + "/lost", "wb", buffering=0)
lost.write(bytes([0]))
out("gcc", "-shared", "-fPIC", "-o", library, HERE + "/suspend.c", "-ldl")
c = Cluster("Orders", javac("Orders.java"), jvm=["-XX:TieredStopAtLevel=1"], start=False)
os.environ.update(LD_PRELOAD=library, LOST_SECONDS=lost.name)
c.start(0)
del os.environ["LD_PRELOAD"]
c.start(1)
c.start(2)
need(c.wait_healthy(), "the cluster did not start")
for order in ORDERS:
    need(c.once(0, "PUT", f"/v1/sagas/{order}-warm", 1)[0] == 202, "a saga did not start")

# n2 is paused meanwhile, so that none of its frames is waiting for n1.
c.procs[0].send_signal(signal.SIGSTOP)
c.procs[1].send_signal(signal.SIGSTOP)
c.kill(2)
time.sleep(SUSPENSION)
os.pwrite(lost.fileno(), bytes([0 if CONTROL else SUSPENSION]), 0)
c.procs[0].send_signal(signal.SIGCONT)
began = time.time()
with ThreadPoolExecutor(len(ORDERS)) as pool:
    for order in ORDERS:
        pool.submit(c.once, 0, "PUT", "/v1/sagas/" + order, 1)
    time.sleep(0.3)
    c.procs[1].send_signal(signal.SIGCONT)
c.start(2)
need(c.wait_healthy(20), "the cluster did not recover")
time.sleep(2)
ended = [order for order in ORDERS if c.saga(order, 1)["status"] != "running"]
took = time.time() - began
need(took < WAIT, "the check was too slow to tell")
verdict(not ended, f"{len(ended)} of {len(ORDERS)} sagas with {WAIT} s to wait had ended within {took:.0f} s")
