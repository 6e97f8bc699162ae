"""A build whose step sends a new message is rolled out to one node of three, and the roll is interrupted. Checkouts with a deadline
of 5 s begin, and some wait for the new message's handler. Fails if `skald upgrade` with the old build is then refused after 20 s.
With CONTROL=1 the checkouts end before the roll."""
import atexit
import os
import subprocess
import time
from harness import CHECKOUT, CONTROL, Cluster, build, need, skald, until, verdict
from operating import run

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off -XX:TieredStopAtLevel=1"


def check_out():
    """Gives the checkouts that still run a second later."""
    for _ in range(20):
        c.saga("checkout/" + os.urandom(6).hex(), os.urandom(6).hex())
    time.sleep(1)
    return c.listing("running")


old, new = build("Shop.java", 1), build("Shop.java", 2)
c = Cluster("Shop", old, options=["--shards", 6], start=False)
c.alive = lambda: [0, 1, 2]
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
need(c.wait_healthy(), "the cluster is not steady")
if CONTROL:
    check_out()
command = [CHECKOUT + "/bin/skald", "upgrade", "--dir", c.dir, "--classpath", new]
with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as roll:
    first = next((line for line in roll.stdout if "runs the new code" in line), None)
    roll.terminate()
run(c, "up")
need(first and c.wait_healthy(), "no node was upgraded")
need(CONTROL or until(check_out, 60), "no checkout met the other build")
print(len(c.listing("running")), "checkouts are running")
rc, said = skald("upgrade", "--dir", c.dir, "--classpath", old, "--timeout", 20)
print(said, c.listing("stalled")[:1])
left = len(c.listing("running"))
verdict(rc == 0, f"the rollback exited with {rc}, and {left} checkouts still run: {said.splitlines()[-1][:200]}")
