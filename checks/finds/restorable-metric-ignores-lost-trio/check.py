"""Kills one trio of six nodes for good, with the archive on, and deposits on the other for 20 s. Fails if the lowest
`skald_archive_restorable_seconds` of the survivors names a second that can't be restored. It needs `weed` on the PATH.
With CONTROL=1 only two of the trio die."""

import re
import time
from datetime import UTC, datetime

from harness import BASE, CONTROL, TMP, Cluster, need, skald, until, verdict
from operating import QUICK_JVM
from seaweed import BUCKET, start_store


def restorable():
    texts = "\n".join(c.once(i, "GET", "/metrics", raw=True)[1] for i in c.alive())
    return min(map(float, re.findall(r"^skald_archive_restorable_seconds\S* (\S+)", texts, re.M)))


start_store()
settings = {"to": BUCKET[0], "endpoint": BUCKET[2], "every": "30m", "continuous": "true"}
options = [f"--set=backup.{key}={value}" for key, value in settings.items()]
c = Cluster(nodes=6, options=["--shards", 2, *options], jvm=QUICK_JVM)
need(until(lambda: restorable() > time.time() - 4, 90), "no archive")
time.sleep(4)
views = [c.once(i, "GET", "/v1/admin/node")[1] for i in range(6)]
others = [i for i, view in enumerate(views) if view["shards"] and all(each["shard"] for each in view["shards"])]
need(len(others) == 3, "the shards are not on two trios")
for i in others[: 2 if CONTROL else 3]:
    c.kill(i)
taken, end = 0, time.time() + 20
while time.time() < end:
    taken += c.call(f"wallet/w{time.time_ns()}/deposit", {"amount": 1}, seconds=0)[0] == 200
    time.sleep(0.1)
claimed = restorable()
lag = time.time() - claimed
if lag > 60:
    verdict(True, "the metric claims no recent second")
at = datetime.fromtimestamp(claimed, UTC).isoformat()
code, said = skald("restore", "--from", *BUCKET, "--at", at, "--dir", TMP + "/past", "--port", BASE + 60, "--nodes", 1)
verdict(code == 0, f"after {taken} more deposits the metric is {lag:.0f} s behind the present; {said.splitlines()[0]}")
