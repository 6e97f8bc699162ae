"""Six nodes are two trios, with the archive on, and the second trio is killed. Fails if any survivor then names a time that
`restore` does not reach, or forgets the one that it does. CONTROL=1 kills one node of that trio. It needs `weed` on the PATH."""

import datetime
import time

from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, kill_all, restore
from seaweed import BUCKET, start_store


def claims():
    return [c.once(node, "GET", "/v1/admin/node")[1]["restorable"] / 1000 for node in range(3)]


start_store()
settings = {"to": BUCKET[0], "endpoint": BUCKET[2], "every": "30m", "continuous": "true"}
options = ["--shards", 2, *(f"--set=backup.{key}={value}" for key, value in settings.items())]
c = Cluster("Till", javac("../Till.java"), 6, options, QUICK_JVM)
need(until(lambda: min(claims()) > time.time() - 4, 60), "the archive does not begin")
time.sleep(5)
killed = time.time()
for node in [5] if CONTROL else [3, 4, 5]:
    c.kill(node)
time.sleep(10)
claimed = claims()
kill_all(c)
at = datetime.datetime.fromtimestamp(max(claimed), datetime.UTC).isoformat()
code, said = restore(c, "--from", *BUCKET, "--at", at, "--nodes", 1)
verdict(
    code == 0 and min(claimed) > killed - 5,
    f"the survivors named {[round(each - killed, 1) for each in claimed]} s after the kill: {said.splitlines()[0]}",
)
