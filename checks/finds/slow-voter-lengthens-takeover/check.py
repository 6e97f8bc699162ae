"""Each sync of n2 takes 0.25 s, and n3 is frozen. It fails if a key can't be read through n1 for over 2.2 s, which allows for
the readers' pauses. CONTROL=1 leaves n2's disk quick. It needs gcc."""
import os
import signal
import struct
import time
from harness import BASE, CONTROL, HERE, TMP, Cluster, Offer, need, out, verdict
from operating import QUICK_JVM

KEYS = 12
out("gcc", "-shared", "-fPIC", "-o", TMP + "/skew.so", HERE + "/../../history-checker/app/skew.c", "-ldl")
c = Cluster(options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM, start=False)
knobs = [open(f"{TMP}/skew{i}", "wb", buffering=0) for i in range(3)]
for i, file in enumerate(knobs):
    file.write(bytes(24))
    os.environ.update(LD_PRELOAD=TMP + "/skew.so", SKEW_FILE=file.name)
    c.start(i)
del os.environ["LD_PRELOAD"]
need(c.wait_healthy(), "the cluster did not start")
for key in range(KEYS):
    need(c.call(f"wallet/w{key}/deposit", {"amount": 1})[0] == 200, "a write failed")
served = [[] for _ in range(KEYS)]


def read(i):
    if c.once(0, "GET", f"/v1/objects/wallet/w{i % KEYS}", timeout=1)[0] == 200:
        served[i % KEYS].append(time.time())


def write(i):
    c.once(0, "POST", f"/v1/objects/wallet/other{i % KEYS}/deposit", {"amount": 1}, timeout=1)


loads = [Offer(10 * KEYS, read), Offer(20, write)]
time.sleep(4)
if not CONTROL:
    os.pwrite(knobs[1].fileno(), struct.pack("q", 250_000), 8)
time.sleep(4)
frozen = time.time()
c.procs[2].send_signal(signal.SIGSTOP)
time.sleep(8)
ends = [[frozen] + sorted(at for at in times if at > frozen) + [time.time()] for times in served]
for load in loads:
    load.stop(wait=False)
gap = max(b - a for times in ends for a, b in zip(times, times[1:]))
verdict(gap < 2.2, f"a key could not be read for {gap:.1f} s")
