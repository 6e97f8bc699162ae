"""Six nodes keep three copies of one shard, and the disk of one of the three spare nodes is too small for it.
The operator asks for five copies, for which the other two spares would do. It fails if the shard has not got them
two minutes later. CONTROL=1 gives the disk room. It needs `unshare -rm`, for the small disk."""
import os
import subprocess
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
import atexit
import shutil
import time
from harness import CONTROL, TMP, Cluster, javac, need, skald, until, verdict
from operating import QUICK_JVM, data, overview, run, settled

SMALL, seen = 3, []


def holders():
    view = overview(c)
    names = [node["name"] for node in view["nodes"] if node["replicas"]]
    now = (names, [node["name"] for node in view["nodes"] if node["passedOver"]], view["orders"])
    if seen[-1:] != [now]:
        seen.append(now)
        print(f"{time.time() - began:4.0f} s: on {now[0]}, passed over {now[1]}, orders {now[2]}", flush=True)
    return names


options = ["--shards", 1, "--set", "shardsPerNode=0", "--set", "retainedLog=8MiB"]
c = Cluster("Till", javac("../Till.java"), 6, options, QUICK_JVM, start=False)
disk = data(c, SMALL)
os.rename(disk, TMP + "/founded")
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m" if CONTROL else "size=24m", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
shutil.copytree(TMP + "/founded", disk, dirs_exist_ok=True)
c.start_all()
began = time.time()
need(settled(c) and holders() == ["n1", "n2", "n3"], "the new cluster does not settle on n1, n2 and n3")
for i in range(150):
    need(c.call(f"wallet/w{i}/quote", {"prices": {}, "note": os.urandom(100_000).hex()})[0] == 200, "a write failed")

run(c, "replicas", 5)
began = time.time()
grown = until(lambda: len(holders()) == 5, 120, 1)
print(skald("nodes", "--dir", c.dir)[1])
verdict(grown, f"{time.time() - began:.0f} s after `replicas 5`, the shard is on {', '.join(holders())}")
