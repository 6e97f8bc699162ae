"""The node that leads the directory runs for a sixth of each tenth of a second, and never recovers. The cluster is backed up meanwhile
under load, once to a folder and once to a bucket. Fails unless both end, and each restores every deposit that was answered before it.
With CONTROL=1 no node is starved. It needs `weed` on the PATH."""

import json
import os
import signal
import threading
import time

from harness import BASE, CONTROL, TMP, Cluster, Offer, javac, need, skald, verdict
from operating import QUICK_JVM, kill_all
from seaweed import BUCKET, start_store

WALLETS = 20


def starve(node):
    while not done.is_set():
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.085)
        node.send_signal(signal.SIGCONT)
        time.sleep(0.017)


def deposit(n):
    return c.call(f"wallet/w{n % WALLETS}/deposit", {"amount": 1})[0] == 200


def back_up(place):
    answered, began = sum(result for _, _, result in load.rows), time.time()
    code, said = skald("backup", "--dir", c.dir, "--to", *place)
    print(f"After {time.time() - began:.1f} s: {said}", flush=True)
    return answered if code == 0 else None


def restored_deposits(place):
    c.dir = f"{TMP}/restored{len(place)}"
    code, said = skald("restore", "--from", *place, "--dir", c.dir, "--port", BASE)
    need(code == 0, said)
    c.file = json.load(open(c.dir + "/cluster.json"))
    c.start_all()
    kept = sum(c.state(f"wallet/w{n}")["balance"] for n in range(WALLETS))
    kill_all(c)
    return kept


start_store()
c = Cluster("Till", javac("../Till.java"), nodes=6, options=["--shards", 6], jvm=QUICK_JVM)
for n in range(600):
    c.call(f"wallet/bulk{n}/quote", {"prices": {}, "note": os.urandom(100_000).hex()})
load, done = Offer(50, deposit), threading.Event()
leader = c.ask("POST", "/v1/admin/cuts/0/0")[1]["node"]
starver = threading.Thread(target=starve, args=(c.procs[leader],), daemon=True)
if not CONTROL:
    starver.start()
time.sleep(2)

places = [TMP + "/backups"], BUCKET
wanted = [back_up(place) for place in places]
load.stop()
done.set()
kill_all(c)
if None in wanted:
    verdict(False, "a backup failed")
kept = [restored_deposits(place) for place in places]
verdict(all(have >= want > 0 for have, want in zip(kept, wanted)), f"they hold {kept} deposits, and needed {wanted}")
