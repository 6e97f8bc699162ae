"""Changes a value of [app] and the retention, and restarts one node at a time, with the archive on. Half a minute later
every node is killed, and the latest second is restored. Fails if that has the later data with the earlier settings, and
nothing says so. It needs `weed` on the PATH. With CONTROL=1 a backup is taken by hand after the change."""

import os
import re
import signal
import time

from harness import CONTROL, Cluster, javac, need, skald, until, verdict
from operating import QUICK_JVM, kill_all, restore, run
from seaweed import BUCKET, start_store

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off"


def archived():
    began = time.time()
    return until(lambda: c.ask("GET", "/v1/admin/node")[1].get("restorable", 0) / 1000 > began + 1, 60)


start_store()
settings = {"to": BUCKET[0], "endpoint": BUCKET[2], "every": "30m", "continuous": "true"}
options = [f"--set=backup.{key}={value}" for key, value in settings.items()]
options += ["--app", "account=closed", "--retention", "1h"]
c = Cluster("Shop", javac("Shop.java"), options=options, jvm=QUICK_JVM)
need(archived(), "no archive")
for i, node in enumerate(c.file["nodes"]):
    text = open(node["config"]).read()
    open(node["config"], "w").write(text.replace("'closed'", "'current'").replace("'1h'", "'48h'"))
    c.kill(i, signal.SIGTERM)
    c.start(i)
    need(c.wait_healthy(), "a node did not come back")
    time.sleep(3)
if CONTROL:
    run(c, "backup", "--to", *BUCKET)
time.sleep(30)
need(c.call("till/a/pay", {})[0] == 200 and c.state("till/a") == {"lastPaid": "current"}, "the change did not hold")
need(archived(), "the archive has stopped")
kill_all(c)

code, said = restore(c, "--from", *BUCKET)
if code:
    verdict("--app" in said, said)
c.start_all()
need(c.state("till/a") == {"lastPaid": "current"}, "the latest second was not restored")
c.call("till/b/pay", {})
paid = c.state("till/b")["lastPaid"]
retention = re.search(r"Retention in force: (\S+)", skald("status", "--dir", c.dir)[1])[1]
word = skald("release-calls", "--same-course", "--dir", c.dir)[0]
verdict(
    (paid == "current" and retention != "60m") or "app.account" in said,
    f"the restored cluster pays the {paid} account and keeps keys for {retention}; --same-course exits with {word}",
)
