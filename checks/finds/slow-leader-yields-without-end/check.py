"""Two of three disks take 0.45 s for each sync, and n2 stands still for 1.3 s, once. Its shard may pause then, and again when
it is handed back. It fails if a key goes unserved for 3.5 s more often than that in the next 80 s. CONTROL=1 leaves n2 running.
It needs gcc."""
import os
import signal
import struct
import threading
import time
from harness import BASE, CONTROL, HERE, TMP, Cluster, need, out, verdict
from operating import QUICK_JVM

out("gcc", "-shared", "-fPIC", "-o", TMP + "/skew.so", HERE + "/../../history-checker/app/skew.c", "-ldl")
c = Cluster(options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM, start=False)
knobs = [open(f"{TMP}/skew{i}", "wb", buffering=0) for i in range(3)]
for i, file in enumerate(knobs):
    file.write(bytes(24))
    os.environ.update(LD_PRELOAD=TMP + "/skew.so", SKEW_FILE=file.name)
    c.start(i)
del os.environ["LD_PRELOAD"]
need(c.wait_healthy(), "the cluster did not start")
served = [[] for _ in range(12)]


def write(key):
    while True:
        if c.once(0, "POST", f"/v1/objects/wallet/w{key}/deposit", {"amount": 1}, timeout=6)[0] == 200:
            served[key].append(time.time())
        time.sleep(0.05)


for key in range(len(served)):
    threading.Thread(target=write, args=[key], daemon=True).start()
time.sleep(4)
need(all(served), "a key was never served")
for file in knobs[1:]:
    os.pwrite(file.fileno(), struct.pack("q", 450_000), 8)
time.sleep(4)
if not CONTROL:
    c.procs[1].send_signal(signal.SIGSTOP)
    time.sleep(1.3)
    c.procs[1].send_signal(signal.SIGCONT)
time.sleep(80)
ends = [times + [time.time()] for times in served]
pauses = max(([round(b - a, 1) for a, b in zip(times, times[1:]) if b - a > 3.5] for times in ends), key=len)
yields = sum(c.log(i).count("its log is not syncing") for i in range(3))
verdict(len(pauses) <= 2, f"one key went unserved for {pauses} s, and leaders yielded {yields} times")
