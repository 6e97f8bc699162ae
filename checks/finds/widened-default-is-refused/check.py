"""A deploy adds a set with `@Added`. The next widens it to a list, as the manual allows, and keeps the annotation. Fails if that is refused.
With CONTROL=1 it stays a set."""
import atexit
import os
from harness import CONTROL, Cluster, build, need, skald, verdict
from operating import run

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off -XX:TieredStopAtLevel=1"
c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
need(c.call("customer/ada/visit", {"times": 1})[0] == 200, "a visit failed")
run(c, "upgrade", "--classpath", build("Shop.java", 2))
rc, said = skald("upgrade", "--classpath", build("Shop.java", 2 if CONTROL else 3), "--dir", c.dir)
state = c.state("customer/ada")
verdict(
    rc == 0 and state["channels"] == ["email"],
    f"the upgrade exited with {rc}, and ada is {state}: {said.splitlines()[-1][:200]}",
)
