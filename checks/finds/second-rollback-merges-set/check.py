"""A running saga's input has a set of two lines that differ only in an added field. The build is rolled back to one with an
Unknown, and then to one without. Fails if both go ahead, and the saga then can't complete.
It also fails if a restore accepts the oldest build. With CONTROL=1 the build with the Unknown is skipped."""
import atexit
from harness import CONTROL, TMP, Cluster, build, need, skald, verdict

c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
cart = {"lines": [{"sku": "shirt", "size": "M"}, {"sku": "shirt", "size": "L"}]}
need(c.saga("checkout/c1", cart)["status"] == "running", "the saga did not start")
need(skald("backup", "--dir", c.dir, "--to", TMP + "/backup")[0] == 0, "the backup failed")
code, said = skald("restore", "--from", TMP + "/backup", "--dir", TMP + "/new", "--classpath", build("Shop.java", 3))
if code == 0:
    verdict(False, "a restore accepted the build that lacks the field")
need("/size" in said, said[-300:])
for number in [3] if CONTROL else [2, 3]:
    code, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", number), "--timeout", 90)
    if code:
        need("not deployed" in said, said[-300:])
        print(said)
        verdict(True, f"the rollback to build {number} was refused")
stalled = c.ask("POST", "/v1/sagas/checkout/c1/signals/approved")[1].get("stalled")
saga = c.ask("GET", "/v1/sagas/checkout/c1", headers={"Prefer": "wait=15"}, timeout=30)[1]
verdict(saga["status"] == "completed", f"both rollbacks went ahead, and the saga is {saga['status']}; it was stalled by: {stalled}")
