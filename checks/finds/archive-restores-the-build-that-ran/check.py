"""A cluster with a continuous archive, and backups an hour apart, is rolled to another build. Fails unless a second from before the deploy
is restored with the first build, one in the middle asks for --classpath, and one after it has the second. It needs `weed` on the PATH."""

import json
import shutil
import time
from datetime import UTC, datetime

from harness import BASE, TMP, Cluster, build, need, skald, until, verdict
from operating import QUICK_JVM, kill_all, run, steady
from seaweed import BUCKET, start_store


def backups():
    return sum(c.log(node).count("shards and") for node in range(3))


def mark():
    """Adds a coin, and gives a second that is just after it."""
    need(c.call("drawer/a/add", {})[0] == 200, "a call was refused")
    second = int(time.time()) + 2
    time.sleep(2.2)
    return datetime.fromtimestamp(second, UTC).isoformat()


def restored(at):
    c.dir = TMP + "/restored"
    shutil.rmtree(c.dir, ignore_errors=True)
    code, said = skald("restore", "--from", *BUCKET, "--at", at, "--dir", c.dir, "--port", BASE)
    if code:
        return said
    c.file = json.load(open(c.dir + "/cluster.json"))
    c.start_all()
    answer = c.call("drawer/a/add", {})[1]
    kill_all(c)
    return str(answer)


start_store()
settings = {"to": BUCKET[0], "endpoint": BUCKET[2], "every": "1h", "continuous": "true"}
options = [f"--set=backup.{key}={value}" for key, value in settings.items()]
c = Cluster("Till", build("Till.java", 1), options=options, jvm=QUICK_JVM)
need(until(lambda: c.ask("GET", "/v1/admin/node")[1].get("restorable", 0) / 1000 > time.time() - 3, 60), "no archive")
times = [mark()]
run(c, "upgrade", "--classpath", build("Till.java", 2))
for node in range(3):
    c.kill(node, 15)
    c.start(node)
    need(steady(c), "a node did not come back")
    if node == 1:
        until(lambda: all(each["leads"] for each in c.ask("GET", "/v1/admin/nodes")[1]["nodes"]), 30)
        times.append(mark())
        before = backups()
times.append(mark())
need(until(lambda: backups() > before, 60), "no backup follows the deploy")
time.sleep(3)
kill_all(c)

found = [restored(at) for at in times]
verdict("first, 1" in found[0] and "--classpath" in found[1] and "second, 3" in found[2], " / ".join(found))
