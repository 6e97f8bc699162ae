"""A cluster of 0.6.0 is upgraded through `skald upgrade`, and is backed up to a folder when one node has restarted.
The cluster's `lib` has what every node runs, so the backup must restore with no --classpath.
With CONTROL=1 all the nodes restart first."""

from harness import CONTROL, TMP, Cluster, need, verdict
from operating import QUICK_JVM, await_format, kill_all, release, restore, run, steady
from restoring import compiled_for

old = release("0.6.0")
classes = compiled_for(old, "../Till.java", 1)
c = Cluster("Till", classes, jvm=QUICK_JVM, checkout=old)
await_format(c, 6)
need(c.call("wallet/a/deposit", {"amount": 5})[0] == 200, "a deposit failed")
run(c, "upgrade", "--classpath", classes)
for i in range(3 if CONTROL else 1):
    c.kill(i, 15)
    c.start(i)
    need(steady(c), "a node did not come back")
print(run(c, "backup", "--to", TMP + "/backups"))
kill_all(c)
code, said = restore(c, "--from", TMP + "/backups")
if code:
    verdict(False, f"the restore exited with {code}: {said}")
c.start_all()
wallet = c.state("wallet/a")
verdict(wallet["balance"] == 5, f"the restored wallet is {wallet}")
