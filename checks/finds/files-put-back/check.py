"""A loaded cluster loses power, and comes up without the stores or logs of two or three nodes. It may wait, but must not
answer without a confirmed write. The files are then put back as the runbook says, and the audit must pass."""
import os
import random
import shutil
import time
from harness import Cluster, verdict
from shoppers import PROVIDER, Market, Payments
from operating import QUICK_JVM, data, describe, kill_all, running

CASES = [
    ("log", "log", None),
    (None, "stores", "stores"),
    ("log", "log", "log"),
    ("stores", "stores", "stores"),
    ("log", None, "stores"),
    ("stores/0", "log", None),
]
payments = Payments()
c = Cluster(options=[*PROVIDER, "--set", "eraseWithin=4s"], jvm=QUICK_JVM)
market = Market(c, payments)
market.start(pause=0.2)
end = time.time() + 90
for case in random.sample(CASES, len(CASES)):
    if time.time() > end:
        break
    time.sleep(4)
    kill_all(c)
    moves = [(f"{data(c, i)}/{part}", f"{c.dir}/kept{i}") for i, part in enumerate(case) if part]
    for place, kept in moves:
        os.rename(place, kept)
    for i in range(3):
        c.start(i)
    running(c)
    time.sleep(5)
    print(case, "are missing; nodes that run:", c.alive(), "healthy:", [c.healthy(i) for i in range(3)], flush=True)
    waiting = {
        (i, s["shard"]) for i in c.alive() for s in c.once(i, "GET", "/v1/admin/node")[1]["shards"] if s["leader"] < 0
    }
    kill_all(c)
    for i, part in enumerate(case):
        if not part:
            continue
        place, kept = f"{data(c, i)}/{part}", f"{c.dir}/kept{i}"
        whole = (
            [(place, kept)]
            if part != "stores"
            else [(f"{place}/{s}", f"{kept}/{s}") for node, s in waiting if node == i]
        )
        for to, source in whole:
            shutil.rmtree(to, ignore_errors=True)
            os.rename(source, to)
        shutil.rmtree(kept, ignore_errors=True)
    for i in range(3):
        c.start(i)
    if not c.wait_healthy(45):
        verdict(False, f"after {case} were put back, it did not heal:\n" + describe(c))
market.stop()
wrong = market.audit()
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
