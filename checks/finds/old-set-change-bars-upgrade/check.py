"""A cluster of 0.4.0 takes a build that drops a field of a set's members in a message, as its manual allows. It is then upgraded to
this checkout's Skald. Fails if its own backup can't be restored, or a build that only adds a handler is refused, though no such
message is stored. With CONTROL=1 the cluster never had the field."""

import atexit
from harness import CONTROL, TMP, Cluster, build, need, skald, verdict
from operating import release, upgrade_at_a_stop

old, running = release("0.4.0"), build("Shop.java", 2)
c = Cluster("Shop", running if CONTROL else build("Shop.java", 1), nodes=1, start=False, checkout=old)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir, checkout=old)[0] == 0 and c.wait_healthy(), "skald up")
upgrade = ["upgrade", "--dir", c.dir, "--timeout", 90, "--classpath"]
if not CONTROL:
    code, said = skald(*upgrade, running, checkout=old)
    need(code == 0, said[-300:])
need(c.call("order/o/add", {"lines": [{"sku": "shirt"}]})[0] == 200, "the call failed")
for code, said in (upgrade_at_a_stop(c, running), skald("backup", "--dir", c.dir, "--to", TMP + "/backup")):
    need(code == 0, said[-300:])
results = {
    "restore": skald("restore", "--from", TMP + "/backup", "--dir", TMP + "/restored"),
    "next upgrade": skald(*upgrade, build("Shop.java", 3)),
}
refusals = [
    f"the {what} was refused: {' '.join(said.split())[-500:]}" for what, (code, said) in results.items() if code
]
verdict(not refusals, "; ".join(refusals) or "the restore and the next upgrade went ahead")
