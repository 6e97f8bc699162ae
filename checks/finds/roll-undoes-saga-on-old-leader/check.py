"""A build replaces the message with which checkouts pay, and sends a new one in their next step. Its roll stops after
one node of three, where some checkouts pay and then wait. That node is killed for 20 s, and the roll is then finished.
Fails if any of those checkouts is undone. With CONTROL=1 the build keeps the old message."""

import atexit
import os
import pathlib
import signal
import subprocess
import time
from harness import CHECKOUT, CONTROL, Cluster, build, need, skald, until, verdict
from operating import run

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off -XX:TieredStopAtLevel=1"


def check_out():
    """Gives the checkouts that have paid, and still run two seconds later."""
    ids = [os.urandom(6).hex() for _ in range(60)]
    for each in ids:
        c.saga("checkout/" + each, each)
    time.sleep(2)
    return [each for each in ids if c.saga("checkout/" + each).get("step") == "reserve"]


old, new = build("Shop.java", 1), build("Shop.java", 3 if CONTROL else 2)
c = Cluster("Shop", old, options=["--shards", 6], start=False)
c.alive = lambda: [0, 1, 2]
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
need(c.wait_healthy(), "the cluster is not steady")
command = [CHECKOUT + "/bin/skald", "upgrade", "--dir", c.dir, "--classpath", new]
with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as roll:
    first = next((line for line in roll.stdout if "runs the new code" in line), None)
    roll.terminate()
run(c, "up")
need(first and c.wait_healthy(), "no node was upgraded")
paid = until(check_out, 60)
need(paid, "no checkout met the other build")
time.sleep(15)
views = [c.saga("checkout/" + each) for each in paid]
print("before the kill:", [view["status"] for view in views])
paid = [each for each, view in zip(paid, views) if view["status"] == "running"]
need(paid, f"no checkout waited: {views[0]}")
upgraded = next(name for name in ("n1", "n2", "n3") if name in first)
os.kill(int(pathlib.Path(c.dir, f"run/{upgraded}.pid").read_text().split()[0]), signal.SIGKILL)
time.sleep(20)
run(c, "up")
run(c, "upgrade", "--classpath", new)
need(until(lambda: not c.listing("running"), 60, 1), "some checkouts never ended")
undone = [saga for each in paid if (saga := c.saga("checkout/" + each))["status"] != "completed"]
verdict(not undone, f"of {len(paid)} checkouts that waited for the roll, {len(undone)} were undone: {undone[:1]}")
