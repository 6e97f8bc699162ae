"""A stopped cluster is copied, and one node's folder in the copy is damaged: in turn by a flipped byte in each table file,
a flipped byte in its log, a cut log, and missing parts. One of a shard's replicas may be damaged, so `restore --from-copy`
must give a cluster with every wallet, or refuse and name that node."""
import glob
import os
import shutil
from harness import Cluster, need, until, verdict
from operating import QUICK_JVM, copy_of, describe, kill_all, restore

WALLETS = [f"{i}-{os.urandom(40).hex()}" for i in range(6000)]


def deposit(wallets):
    calls = [
        {"type": "wallet", "key": w, "handler": "deposit", "body": {"amount": 7}, "idempotencyKey": "k"}
        for w in wallets
    ]
    status, answers = c.ask("POST", "/v1/batch", calls)
    return status == 200 and all(answer["status"] == 200 for answer in answers)


def flip(path, share):
    with open(path, "r+b") as f:
        used = len(f.read().rstrip(b"\0"))
        f.seek(int(used * share))
        byte = f.read(1) or b"\0"
        f.seek(int(used * share))
        f.write(bytes([byte[0] ^ 0x40]))


def files(folder):
    return [path for path in glob.glob(folder + "/**", recursive=True) if os.path.isfile(path)]


def tables(folder):
    found = [path for path in files(folder + "/stores") if path.endswith(".sst")]
    need(found, "there is no table file")
    return found


DAMAGE = {
    "a flipped byte in each table": lambda d: [flip(path, 0.3) for path in tables(d)],
    "a flipped byte in the log": lambda d: [flip(path, 0.9) for path in files(d + "/log")],
    "cut log files": lambda d: [os.truncate(path, 100_000) for path in files(d + "/log")],
    "no tables": lambda d: [os.remove(path) for path in tables(d)],
    "no stores": lambda d: shutil.rmtree(d + "/stores"),
    "no log": lambda d: shutil.rmtree(d + "/log"),
}

c = Cluster(jvm=QUICK_JVM, options=["--set", "eraseWithin=4s"])
for at in range(0, 6000, 500):
    need(until(lambda: deposit(WALLETS[at : at + 500]), 30), "a deposit failed")
c.stop_all()
c.start_all()
need(c.call("wallet/last/deposit", {"amount": 7})[0] == 200, "a deposit failed")
kill_all(c)
original, wrong = copy_of(c), []
for name, damage in DAMAGE.items():
    c.dir = original
    copy = copy_of(c)
    damage(copy + "/n1/data")
    rc, said = restore(c, "--from-copy", copy)
    if rc:
        print(f"{name}: refused: {said}", flush=True)
        if "n1" not in said.partition("skald: ")[2]:
            wrong.append(f"{name}: refused without naming n1: {said[-300:]}")
        continue
    for i in range(c.n):
        c.start(i)
    c.wait_healthy(30)
    right = sum(
        c.ask("GET", "/v1/objects/wallet/" + w, seconds=0)[0] == 200 and c.state("wallet/" + w)["balance"] == 7
        for w in ["last"] + WALLETS[::20]
    )
    print(f"{name}: restored, and {right} of 301 wallets are right", flush=True)
    if right != 301 or not c.wait_healthy(5):
        wrong.append(f"{name}: restored, with {right} of 301 wallets right\n{describe(c)}")
    kill_all(c)
verdict(not wrong, f"{len(wrong)} faults {wrong}")
