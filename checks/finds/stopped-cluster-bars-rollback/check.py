"""A stopped cluster is given a build with another constant, and then the build that it ran, with no start between them. Fails if that is
refused, though no node has run the other build. With CONTROL=1 the build between them is the same."""
import atexit
import os
from harness import CONTROL, Cluster, build, need, skald, verdict
from operating import run

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off -XX:TieredStopAtLevel=1"
old = build("Bank.java", 1)
c = Cluster("Bank", old, nodes=1, start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
need(c.call("wallet/ada/deposit", {"cents": 5})[0] == 200, "a deposit failed")
run(c, "down")
run(c, "upgrade", "--classpath", build("Bank.java", 1 if CONTROL else 2))
rc, said = skald("upgrade", "--dir", c.dir, "--classpath", old)
verdict(rc == 0, f"going back to the only build that has run exited with {rc}: {said.splitlines()[-1][:250]}")
