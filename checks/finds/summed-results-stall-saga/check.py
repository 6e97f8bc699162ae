"""Three sagas in turn each make 95,000 payments after their point of no return, and add up the results, which are
integers. It fails if one stalls, and says whether `skald retry` helps. With CONTROL=1 there are 10,000 payments."""
from harness import CONTROL, Cluster, javac, skald, until, verdict
from operating import errors


def settle(path):
    until(lambda: (saga := c.saga(path))["status"] != "running" or saga.get("stalled"), 60, 0.5)
    return c.saga(path)


holders = 10_000 if CONTROL else 95_000
c = Cluster("Census", javac("Census.java"), nodes=1, memory="2GiB")
for path in ("dividend/april", "dividend/may", "dividend/june"):
    c.saga(path, {"holders": holders})
    first = settle(path)
    if first.get("result") != holders:
        print(*errors(c)[:1], skald("retry", path, "--dir", c.dir), sep="\n")
        helped = until(lambda: c.saga(path)["status"] == "completed", 10, 0.5)
        verdict(False, f"{path} is {first}; a retry {'ended it' if helped else 'did not help'}")
verdict(True, f"each saga added up its {holders} payments")
