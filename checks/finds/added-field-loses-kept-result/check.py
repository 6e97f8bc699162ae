"""A keyed call and a saga give a result. A deploy adds an optional field to it, and no migration. The repeats and
the read must get their first answers. CONTROL=1 deploys the same code again."""
import atexit
from harness import CONTROL, Cluster, build, need, skald, verdict

c = Cluster("Till", build("Till.java", 1), nodes=1, start=False)
atexit.register(skald, "down", "--dir", c.dir)
rc, said = skald("up", "--dir", c.dir)
need(rc == 0, "skald up: " + said[-200:])


def answers():
    return [
        c.call("wallet/ada/pay", {}, key="pay"),
        c.ask("PUT", "/v1/sagas/buy/1", "ada", {"Prefer": "wait=5"}),
        c.ask("GET", "/v1/sagas/buy/1"),
    ]


first = answers()
need(all(status == 200 for status, _ in first), str(first))
rc, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Till.java", 1 if CONTROL else 2))
need(rc == 0, "skald upgrade: " + said[-300:])
again = answers()
verdict(all(status == 200 for status, _ in again), f"after the deploy: {again}")
