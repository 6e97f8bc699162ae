"""Runs `skald upgrade` with a build that retires a saga, while one trio of six nodes has lost its majority. The command
fails before it touches a node, and the trio then returns. Fails if the old build's sagas are still refused half a minute
later, unless the command said that they would be. With CONTROL=1 there is the same outage, and no upgrade."""

import os
import time

from harness import CONTROL, Cluster, build, need, skald, until, verdict
from operating import QUICK_JVM

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off"


def start():
    return c.ask("PUT", f"/v1/sagas/sale/{time.time_ns()}", {"item": "a"}, seconds=2)


c = Cluster("Shop", build("Shop.java", 1), nodes=6, options=["--shards", 2], jvm=QUICK_JVM)
need(start()[0] < 300, "no saga starts")
views = [c.once(i, "GET", "/v1/admin/node")[1] for i in range(6)]
others = [i for i, view in enumerate(views) if view["shards"] and all(each["shard"] for each in view["shards"])]
need(len(others) == 3, "the shards are not on two trios")
for i in others[:2]:
    c.kill(i)
code, said = 0, ""
if not CONTROL:
    code, said = skald("upgrade", "--classpath", build("Shop.java", 2), "--timeout", 20, "--dir", c.dir, "--", "false")
    print(said)
    need(code != 0 and "Restarting" not in said, "the upgrade passed its check")
for i in others[:2]:
    c.start(i)
need(c.wait_healthy(), "the trio did not return")
until(lambda: start()[0] < 300, 30)
status, answer = start()
verdict(
    status < 300 or "withdraw" in said,
    f"the upgrade exited with {code}, every node is steady, and a start gets {status}: {answer.get('detail', '')}",
)
