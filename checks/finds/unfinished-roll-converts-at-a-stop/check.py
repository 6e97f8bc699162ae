"""A loaded cluster of 0.4.0 has two of its three nodes rolled to 0.5.0, so it still writes format 4. This release's commands must
refuse it and give the route. A node that is put on this release by hand must stay out, even after a restart, while the others serve.
All are then stopped and converted. It fails if any acknowledged work is lost, repeated, out of order or half done."""

import signal
import time
import works
from harness import BASE, CHECKOUT, TMP, Cluster, need, skald, until, verdict
from operating import QUICK_JVM, await_format, kill_all, release, run, running
from restoring import compiled_for

ROUTE = "stop all its nodes with the release that they run"
oldest, old = release("0.4.0"), release("0.5.0")
first, second, third = (compiled_for(each, "../Works.java", 1) for each in (oldest, old, CHECKOUT))
c = Cluster("Works", first, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM, checkout=oldest)


def require_refusals(when):
    for command in (["upgrade", "--classpath", third], ["backup", "--to", TMP + "/backups"], ["add-node"]):
        code, said = skald(*command, "--dir", c.dir)
        if code == 0 or ROUTE not in said:
            verdict(False, f"{when}, {command[0]} exited with {code}: {said[-300:]}")


load = works.Works(c)
load.start(clients=4)
require_refusals("on 0.4.0")
run(c, "upgrade", "--classpath", second, checkout=old)
for node in (0, 1):
    c.kill(node, signal.SIGTERM)
    c.start(node)
    need(c.wait_healthy(180), "the roll to 0.5.0 failed")
require_refusals("in the roll to 0.5.0")
load.stop()

for start in ("first", "second"):
    c.kill(0, signal.SIGTERM)
    c.start(0, third)
    need(running(c), "the node did not start")
    if until(lambda: c.healthy(0), 8):
        verdict(False, f"after its {start} start, a node of this release serves beside format 4")
need(c.healthy(1) and c.healthy(2), "the other nodes stopped serving")
if ROUTE not in c.log(0):
    verdict(False, "the node does not log the route")

kill_all(c)
run(c, "upgrade", "--classpath", third)
c.start_all()
load.start(clients=4)
await_format(c, 7)
works.split_any(c)
time.sleep(5)
load.stop()
load.audit()
