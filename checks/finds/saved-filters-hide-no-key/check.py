"""A shard has enough keys for its stores to save their filters. It takes new keys through kills, a FILTERS file that is old,
damaged or cut short, a lost disk and a split. After each, clients repeat earlier deposits under their keys, and read the wallets.
Fails if a filter hides a stored key: a wallet is then missing, or has a deposit twice."""
import glob
import itertools
import random
import time
from pathlib import Path

from harness import Cluster, javac, need, until, verdict
from operating import QUICK_JVM, data, empty_disk, errors, kill_all, run
from restoring import shards, split

BATCH = 1000
c = Cluster("Till", javac("../Till.java"), options=["--shards", 1], jvm=QUICK_JVM)
numbers, wallets, wrong = itertools.count(), [], []


def deposit(keys):
    calls = [
        {"type": "wallet", "key": k, "handler": "deposit", "body": {"amount": 1}, "idempotencyKey": k} for k in keys
    ]

    def taken():
        status, answers = c.ask("POST", "/v1/batch", calls)
        return status == 200 and all(answer["status"] == 200 for answer in answers)

    need(until(taken, 60), "a batch was not taken")


def add_wallets(batches):
    for _ in range(batches):
        keys = [f"w{next(numbers)}" for _ in range(BATCH)]
        deposit(keys)
        wallets.extend(keys)


def files(node):
    return [Path(name) for name in glob.glob(data(c, node) + "/stores/*/FILTERS")]


def save_more():
    add_wallets(1)
    time.sleep(7)  # An idle shard takes a checkpoint.
    return all(map(files, range(c.n)))


def audit(after):
    sample = random.sample(wallets, 100) + wallets[-8 * BATCH :: 40]
    deposit(sample)
    bad = [key for key in sample if c.state("wallet/" + key) != {"balance": 1, "count": 1, "hash": 1}]
    wrong.extend(f"{key} after {after}" for key in bad)
    print(f"after {after}, {len(bad)} are wrong; files: {[len(files(node)) for node in range(c.n)]}", flush=True)


def audit_at(node, after):
    name = f"n{node + 1}"
    others = sorted({"n1", "n2", "n3"} - {name})
    for other in others:
        run(c, "lead-nothing", other)
    need(until(lambda: c.ask("GET", "/v1/admin/locate/wallet/w0")[1].get("leader") == name, 30), name + " never led")
    audit(f"{after}, at {name}")
    for other in others:
        run(c, "lead-nothing", other, "--undo")


add_wallets(50)
need(until(save_more, 40), "the stores saved no filters")
old = files(0)[0].read_bytes()
save_more()
add_wallets(1)
kill_all(c)
c.start_all()
audit("a kill")

need(until(save_more, 30), "the stores saved no filters after the kill")
kill_all(c)
files(0)[0].write_bytes(old)
whole = files(1)[0].read_bytes()
files(1)[0].write_bytes(whole[:1000] + bytes(20_000) + whole[21_000:])
files(2)[0].write_bytes(files(2)[0].read_bytes()[:-4000])
c.start_all()
for node, harm in enumerate(("an old file", "a damaged file", "a short file")):
    audit_at(node, harm)

c.kill(0)
empty_disk(c, 0)
add_wallets(1)
c.start(0)
need(c.wait_healthy(), "the lost disk was not rebuilt")
save_more()
audit_at(0, "a lost disk")

split(c, shards(c)[0])
save_more()
audit("a split")
kill_all(c)
c.start_all()
audit("a split and a kill")
wrong += errors(c)
verdict(not wrong, f"{len(wrong)} faults among {len(wallets)} wallets {wrong[:5]}")
