"""A build pays with a new message, and fills a new optional field in the next step's. Its roll stops after one node of
three. Checkouts with a deadline of 5 s begin, and some pay and then wait. Fails if `skald upgrade` with the old build is
refused after 40 s. With CONTROL=1 the field is not filled."""

import atexit
import os
import subprocess
import time
from harness import CHECKOUT, CONTROL, Cluster, build, need, skald, until, verdict
from operating import run

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off -XX:TieredStopAtLevel=1"


def check_out():
    """Gives the step of each checkout that still runs two seconds later."""
    for _ in range(60):
        c.saga("checkout/" + os.urandom(6).hex(), os.urandom(6).hex())
    time.sleep(2)
    return [row.get("step") for row in c.listing("running")]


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
need(until(lambda: ("pay" if CONTROL else "reserve") in check_out(), 60), "no checkout met the other build")
rc, said = skald("upgrade", "--dir", c.dir, "--classpath", old, "--timeout", 40)
print(said, c.listing("stalled")[:1])
left = len(c.listing("running"))
verdict(rc == 0, f"the rollback exited with {rc}, and {left} checkouts still run: {said.splitlines()[-1][:200]}")
