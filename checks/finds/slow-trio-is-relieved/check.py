"""Nine nodes take deposits flat out, and then the three of one trio run for only a quarter of the time. It fails unless
other nodes lead all their shards within 20 s, at one copy a shard, and `skald status` says why. It also fails if the
trio does not take its shards back once it has recovered, or if a deposit is lost or repeated."""

import os
import random
import signal
import threading
import time
from harness import BASE, Cluster, need, skald, until, verdict
from operating import QUICK_JVM, errors, overview, settled

options = ["--provider", f"http://127.0.0.1:{BASE}", "--shards", 9, "--set", "shardsPerNode=1"]
c = Cluster(nodes=9, options=options, jvm=QUICK_JVM)
KEYS, TRIO, WARM = [f"w{i}" for i in range(450)], [3, 4, 5], 220_000
rounds, going, slow = [], True, True


def deposit(keys):
    while going:
        call = {"type": "wallet", "handler": "deposit", "body": {"amount": 1}, "idempotencyKey": os.urandom(9).hex()}
        left = [call | {"key": key} for key in keys]
        while left:
            status, answers = c.once(random.choice([0, 1, 2, 6, 7, 8]), "POST", "/v1/batch", left)
            if status == 200:
                left = [each for each, answer in zip(left, answers, strict=True) if answer["status"] != 200]
            time.sleep(0.05)
        rounds.append(time.time())


def stutter(node):
    while slow:
        c.procs[node].send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0.04, 0.08))
        c.procs[node].send_signal(signal.SIGCONT)
        time.sleep(0.02)


def trio(field):
    nodes = overview(c)["nodes"]
    rate = sum(at > time.time() - 2 for at in rounds) * len(KEYS) // 2
    print(f"{time.time() - began:.0f} s: {rate}/s, leads {[n['leads'] for n in nodes]}", flush=True)
    return [nodes[i][field] for i in TRIO]


began = time.time()
threads = [threading.Thread(target=deposit, args=(KEYS,), daemon=True) for _ in range(3)]
for thread in threads:
    thread.start()
need(until(lambda: len(rounds) * len(KEYS) > WARM, 120), "the nodes took too few deposits to warm up")
need(trio("replicas") == [3, 3, 3], "the trio did not begin with three shards")
began = time.time()
for node in TRIO:
    threading.Thread(target=stutter, args=(node,), daemon=True).start()
wrong = [] if until(lambda: trio("leads") == [0, 0, 0], 20, 1) else ["the slow trio still leads"]
held, said = sum(trio("share")), skald("status", "--dir", c.dir)[1]
print(said)
wrong += [] if abs(held - 6 / 9) < 0.01 else [f"the trio holds {held:.2f} of the keys"]
wrong += [] if "of the typical node's speed" in said else ["skald status gives no reason"]
until(lambda: not trio("leads"), 10, 2)
slow = False
wrong += [] if until(lambda: trio("relief") == ["", "", ""], 220, 10) else ["the trio was not used again"]
going = False
for thread in threads:
    thread.join()
wrong += [] if settled(c) and abs(sum(trio("share")) - 1) < 0.01 else ["the trio did not get its copies back"]
wrong += [f"{key} has a wrong balance" for key in KEYS if c.state("wallet/" + key)["balance"] != len(rounds)]
wrong += errors(c)
verdict(not wrong, f"{len(rounds) * len(KEYS)} deposits: {len(wrong)} faults {wrong[:8]}")
