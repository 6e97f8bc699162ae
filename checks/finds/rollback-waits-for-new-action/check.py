"""A build's step calls a new service with limits. Its roll stops after one node of three, and checkouts with a deadline of
60 s wait for that service. Fails if `skald upgrade --timeout 300` with the old build is refused twice, since 60 s have then
passed. With CONTROL=1 the deadline is 5 s."""

import atexit
import os
import subprocess
import time
from harness import BASE, CHECKOUT, CONTROL, Cluster, build, need, serve, skald, until, verdict
from operating import run

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off -XX:TieredStopAtLevel=1"


def check_out():
    """Gives the checkouts that still run two seconds later."""
    for _ in range(20):
        c.saga("checkout/" + os.urandom(6).hex(), os.urandom(6).hex())
    time.sleep(2)
    return c.listing("running")


serve(lambda path, key, body: (200, {}))
old, new = build("Shop.java", 1), build("Shop.java", 2)
settings = ["--app", f"api=http://127.0.0.1:{BASE}/", "--app", f"deadline={5 if CONTROL else 60}"]
c = Cluster("Shop", old, options=settings, start=False)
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
need(until(check_out, 60), "no checkout waits for the new service")
ends = []
while len(ends) < 2 and not any(rc == 0 for rc, _ in ends):
    began = time.time()
    rc, said = skald("upgrade", "--dir", c.dir, "--classpath", old, "--timeout", 300)
    ends.append((rc, round(time.time() - began)))
    print(said, c.listing("stalled")[:1])
    time.sleep(12 if rc else 0)
left = len(c.listing("running"))
verdict(rc == 0, f"the rollbacks' (exit codes, seconds) are {ends}, and {left} checkouts still run")
