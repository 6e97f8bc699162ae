"""A cluster of 0.6.0 with the archive on is rolled to this build, half-way back, and on again, while a client pays 12 wallets
in turn. A second from each stage must then restore with just the writes from before it, and the nodes must call the last one
restorable. It needs `weed` on the PATH."""

import datetime
import os
import signal
import time

from harness import CHECKOUT, Cluster, need, until, verdict
from operating import QUICK_JVM, await_format, kill_all, release, restore, run
from restoring import compiled_for
from seaweed import BUCKET, start_store

old = os.environ.get("OLD") or release("0.6.0")
old_classes, new_classes = (compiled_for(each, "../Till.java", 1) for each in (old, CHECKOUT))
start_store()
settings = {"to": BUCKET[0], "endpoint": BUCKET[2], "every": "30m", "continuous": "true"}
options = [f"--set=backup.{key}={value}" for key, value in settings.items()]
c = Cluster("Till", old_classes, options=options, jvm=QUICK_JVM, checkout=old)
seconds = []


def restorable():
    return max(c.once(node, "GET", "/v1/admin/node")[1]["restorable"] for node in range(3)) / 1000


def pay_and_note():
    for wallet in range(12):
        need(c.call(f"wallet/w{wallet}/deposit", {"amount": 1})[0] == 200, "a write failed")
    seconds.append(int(time.time()) + 1)
    time.sleep(2)


def replace(node, classes=None):
    c.kill(node, signal.SIGTERM)
    c.start(node, classes)
    need(c.wait_healthy(120), "a node did not come back")


need(until(lambda: restorable() > time.time() - 4, 60), "the archive does not begin")
pay_and_note()
for node in (0, 1):
    replace(node, new_classes)
pay_and_note()
replace(1)
run(c, "upgrade", "--classpath", new_classes)
for node in (2, 1, 0):
    replace(node)
await_format(c, 7)
pay_and_note()
level = until(lambda: restorable() >= seconds[-1], 60)
kill_all(c)
found = []
for second in seconds:
    at = datetime.datetime.fromtimestamp(second, datetime.UTC).isoformat()
    code, said = restore(c, "--from", *BUCKET, "--at", at, "--nodes", 1, "--classpath", new_classes)
    if code:
        verdict(False, said)
    c.start_all()
    found.append({c.state(f"wallet/w{wallet}")["count"] for wallet in range(12)})
    kill_all(c)
verdict(
    level and found == [{1}, {2}, {3}], f"the stages' seconds have {found} deposits, and the metric is level: {level}"
)
