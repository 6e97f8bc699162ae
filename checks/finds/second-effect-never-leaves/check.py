"""Each order's step tries to have two effects in another way: in turn, at once, after blocking work, as a fallback, or after it has
given up on a slow charge. The bank must get the first under one key, and never the second. The saga must not end, and must be
listed with the mend. With CONTROL=1 the only order has one effect, and completes."""

import collections
import time

from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM

# The bank's answer to the first effect.
WAYS = {"in-turn": 200, "after-blocking": 200, "blocking-fallback": 403, "slow-own": 200, "slow-all": 200}
WAYS |= {"slow-hand-over": 200, "beside-paid": 200, "beside-moved": 303, "beside-pending": 202, "beside-declined": 402}
WAYS = {"only": 200} if CONTROL else WAYS
keys = collections.defaultdict(set)


def answer(path, key, way):
    keys[way, path].add(key)
    if way.startswith("slow"):
        time.sleep(2)
    return WAYS[way] if path == "/first" else 200, {}


serve(answer)
c = Cluster("Orders", javac("Orders.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
for way in WAYS:
    c.saga("order/" + way, way)


def mended():
    return {
        row["key"] for row in c.listing("stalled") if "thenCompose" in row["reason"] or "attempt.then" in row["reason"]
    }


def fault_of(way):
    status = c.saga("order/" + way)["status"]
    if keys[way, "/second"] or len(keys[way, "/first"]) > 1:
        return "two effects"
    if status != ("completed" if CONTROL else "running"):
        return status
    return None if CONTROL or way in mended() else "not listed with the mend"


until(lambda: not any(map(fault_of, WAYS)), 40, 1)
need(all(keys[way, "/first"] for way in WAYS), f"the bank got only {dict(keys)}")
faults = {way: fault for way in WAYS if (fault := fault_of(way))}
verdict(not faults, f"{len(faults)} of {len(WAYS)} orders went wrong: {faults}")
