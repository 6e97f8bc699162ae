"""Six nodes in three racks take deposits whose keys all begin on one shard, and that shard's leader is killed once it
has split. It fails if the load does not spread to three leaders, if a shard ever has two copies in one rack once settled,
or if a deposit is lost or repeated."""
import collections
import os
import threading
import time
from harness import BASE, Cluster, until, verdict
from operating import QUICK_JVM, errors, overview, settled
from works import restart

options = ["--provider", f"http://127.0.0.1:{BASE}", "--racks", "r1,r1,r2,r2,r3,r3", "--shards", 6]
# Only a shard whose leader can't keep up is split, so the core is left uncompiled.
SLOW_JVM = [*QUICK_JVM, "-XX:CompileCommand=quiet", "-XX:CompileCommand=exclude,dev.skald.core.*::*"]
c = Cluster(nodes=6, options=[*options, "--set", "shardsPerNode=1"], jvm=SLOW_JVM)
RACKS = {f"n{i + 1}": i // 2 for i in range(6)}


def place(key):
    return c.ask("GET", "/v1/admin/locate/wallet/" + key)[1]


everywhere = [f"w{i}" for i in range(1200)]
keys = [key for key in everywhere if place(key)["shard"] == 0]
rounds, going = [], True


def deposit():
    while going:
        call = {"type": "wallet", "handler": "deposit", "body": {"amount": 1}, "idempotencyKey": os.urandom(9).hex()}
        left = [call | {"key": key} for key in keys]
        while left:
            status, answers = c.ask("POST", "/v1/batch", left)
            if status == 200:
                left = [each for each, answer in zip(left, answers, strict=True) if answer["status"] != 200]
            time.sleep(0.2 if left else 0)
        rounds.append(time.time())


def leaders():
    return collections.Counter(place(key)["leader"] for key in keys)


def spread():
    view, led = overview(c), leaders()
    rate = sum(at > time.time() - 5 for at in rounds) * len(keys) // 5
    print(f"{rate}/s, {view['shards']} shards, loads {[n['load'] for n in view['nodes']]}, {dict(led)}", flush=True)
    return max(led.values()) < 0.4 * len(keys)


threads = [threading.Thread(target=deposit, daemon=True) for _ in range(4)]
for thread in threads:
    thread.start()
until(lambda: spread() or overview(c)["shards"] > 6, 70, 5)
restart(c, int((leaders().most_common(1)[0][0] or "n1")[1:]) - 1)
wrong = [] if until(spread, 130, 5) else ["the load did not spread"]
going = False
for thread in threads:
    thread.join()
wrong += [] if settled(c) else ["the cluster did not settle"]
holders = {tuple(place(key)["nodes"]) for key in everywhere}
wrong += [f"a shard is on {nodes}" for nodes in holders if len({RACKS[node] for node in nodes}) < 3]
wrong += [f"{key} has a wrong balance" for key in keys if c.state("wallet/" + key)["balance"] != len(rounds)]
wrong += errors(c)
verdict(not wrong, f"{len(rounds) * len(keys)} deposits: {len(wrong)} faults {wrong[:8]}")
