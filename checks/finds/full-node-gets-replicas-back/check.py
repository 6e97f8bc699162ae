"""Six nodes in three zones keep three copies, and n2's disk fills under steady writes. With rebuildAfter = 10s, its
replicas are rebuilt on the other node of its zone. It fails if a shard then lacks a working copy again within 100 s,
because it was moved back. CONTROL=1 gives the disk room. It needs `unshare -rm`, for the small disk."""
import os
import subprocess
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
import atexit
import shutil
import time
from harness import CONTROL, TMP, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, data, overview, settled

seen = []


def look(writes):
    """Writes, and gives how many replicas n2 holds and how many shards lack a working one."""
    for _ in range(writes):
        body = {"prices": {}, "note": os.urandom(100_000).hex()}
        need(c.call(f"wallet/{os.urandom(6).hex()}/quote", body)[0] == 200, "a write failed")
    view = overview(c)
    now = (view["nodes"][1]["replicas"], view["exposedShards"])
    if seen[-1:] != [now]:
        seen.append(now)
        print(f"{time.time() - began:4.0f} s: n2 holds {now[0]}, and {now[1]} shard(s) are exposed", flush=True)
    return now


options = ["--zones", "a,b,c", "--shards", 6, "--set", "shardsPerNode=0"]
options += ["--set", "retainedLog=8MiB", "--set", "rebuildAfter=10s"]
c = Cluster("Till", javac("../Till.java"), 6, options, QUICK_JVM, start=False)
disk = data(c, 1)
os.rename(disk, TMP + "/founded")
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g" if CONTROL else "size=40m", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
shutil.copytree(TMP + "/founded", disk, dirs_exist_ok=True)
c.start_all()
need(settled(c), "the new cluster does not settle")
began = time.time()
need(until(lambda: look(30)[1], 15 if CONTROL else 60, 0.5) or CONTROL, "the disk did not fill")
until(lambda: look(3)[0] == 0, 0 if CONTROL else 25, 0.5)
need(until(lambda: not look(3)[1], 30, 0.5), "the replicas were not rebuilt")
again = until(lambda: (now := look(3))[1] and now[0], 20 if CONTROL else 100, 0.5)
verdict(not again, f"(replicas on n2, exposed shards) went through {seen}")
