"""A backup with no running work is restored with a later build, in which a step has a result. A saga then takes that step
and awaits review. It fails if the next upgrade, which only adds an object type, is refused. With CONTROL=1 the backup is
of the later build."""

import atexit
from harness import CONTROL, TMP, Cluster, build, need, skald, until, verdict
from operating import restore, run

c = Cluster("Shop", build("Shop.java", 2 if CONTROL else 1), nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
run(c, "backup", "--to", TMP + "/backups")
run(c, "down")
code, said = restore(c, "--from", TMP + "/backups", "--classpath", build("Shop.java", 2))
need(code == 0, said[-300:])
atexit.register(skald, "down", "--dir", c.dir)
for command in (["up"], ["release-calls", "--same-course", "--despite-changes"], ["end-recovery", "--all"]):
    run(c, *command)
c.saga("checkout/c1", {})
need(until(lambda: c.saga("checkout/c1").get("step") == "review", 10), "the stock was not reserved")
code, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", 3), "--timeout", 45)
need(code == 0 or "not deployed" in said, said[-300:])
verdict(code == 0, said.splitlines()[-1][:200] if code else "the upgrade went ahead")
