"""A build that changes only a callName() has reached all nodes but one when a backup to a bucket is taken. Twelve bills are then paid. The cluster is
restored by the checklist, with the latest code, and the client repeats the bills under their keys. None may be
charged twice. CONTROL=1 backs up to a folder instead."""
import time
import seaweed
from harness import BASE, CONTROL, TMP, Cluster, build, need, until, verdict
from operating import QUICK_JVM, kill_all, restore, run, steady
from restoring import Provider

seaweed.start_store()
place = [TMP + "/backups"] if CONTROL else seaweed.BUCKET
provider, bills, latest = Provider(), [f"b{n}" for n in range(12)], build("Shop.java", 2)
c = Cluster("Shop", build("Shop.java", 1), options=["--app", f"cards=http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)


def pay():
    for name in bills:
        need(c.call(f"account/{name}/pay", {"ref": name}, name)[0] == 200, "a bill was refused")


run(c, "upgrade", "--classpath", latest)
for node in 0, 1:
    c.kill(node, 15)
    c.start(node)
    need(steady(c), "a node did not come back")
until(lambda: all(node["leads"] for node in c.ask("GET", "/v1/admin/nodes")[1]["nodes"]), 30)
print(run(c, "backup", "--to", *place))
pay()
need(until(lambda: len(provider.ledger) == len(bills), 20), f"the first charges were {provider.ledger}")
kill_all(c)
code, said = restore(c, "--from", *place, "--classpath", latest)
need(code == 0, said)
c.start_all()
pay()
run(c, "release-calls")
time.sleep(8)
twice = [name for name in bills if len(provider.keys(name)) > 1]
verdict(not twice, f"{len(twice)} of 12 bills were charged twice, and {len(c.listing('stalled'))} items are listed")
