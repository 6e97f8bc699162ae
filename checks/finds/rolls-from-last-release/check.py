"""A loaded cluster of 0.6.0 has two of its nodes rolled to this build and back, and is then upgraded whole, while its
shards split. It fails if the format changes before the last node does, or if any acknowledged work is lost, repeated, out
of order or half done. TREES=1 runs indexed trees of sagas in place of the mixed work."""

import os
import signal
import time
import trees
import works
from harness import BASE, CHECKOUT, Cluster, until, verdict
from operating import QUICK_JVM, await_format, describe, release, run
from restoring import compiled_for

OLD_FORMAT = 6
main, build, clients = ("Trees", 2, trees.Trees) if os.environ.get("TREES") else ("Works", 1, works.Works)
old = os.environ.get("OLD") or release("0.6.0")
old_classes, new_classes = (compiled_for(each, f"../{main}.java", build) for each in (old, CHECKOUT))
c = Cluster(main, old_classes, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM, checkout=old)


def agreed_format():
    return c.ask("GET", "/v1/admin/builds")[1]["format"]


def replace(node, classes=None):
    if agreed_format() != OLD_FORMAT:
        verdict(False, "the format changed while a node ran the old release")
    c.kill(node, signal.SIGTERM)
    c.start(node, classes)
    if not c.wait_healthy(180):
        verdict(False, f"the cluster is not steady after n{node + 1} was replaced: {describe(c)}")
    time.sleep(3)


await_format(c, OLD_FORMAT)
load = clients(c)
load.start(clients=6)
time.sleep(3)
for node in (0, 1):
    replace(node, new_classes)
works.split_any(c)
for node in (1, 0):
    replace(node)
run(c, "upgrade", "--classpath", new_classes)
for node in (2, 1, 0):
    replace(node)
if not until(lambda: agreed_format() > OLD_FORMAT, 60):
    verdict(False, "the cluster never moved to the new format")
works.split_any(c)
time.sleep(5)
load.stop()
load.audit()
