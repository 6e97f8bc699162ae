"""A node that does not lead the directory is killed while a slow backup copies its shard, once to a folder and once to a bucket. Fails unless each
backup finishes with its first cut, and the second restores every deposit. It needs `weed` on the PATH."""

import json
import os
import threading
import time

from harness import BASE, TMP, Cluster, javac, need, skald, until, verdict
from operating import QUICK_JVM, kill_all, steady
from seaweed import BUCKET, start_store

start_store()
c = Cluster("Till", javac("../Till.java"), jvm=QUICK_JVM)
for n in range(150):
    c.call(f"wallet/bulk{n}/quote", {"prices": {}, "note": os.urandom(100_000).hex()})
    c.call(f"wallet/w{n}/deposit", {"amount": 1})

reports = []
for place in [TMP + "/backups"], BUCKET:
    need(until(lambda: all(node["leads"] for node in c.ask("GET", "/v1/admin/nodes")[1]["nodes"]), 60), "no balance")
    backup = threading.Thread(
        target=lambda: reports.append(skald("backup", "--dir", c.dir, "--rate", 1, "--to", *place))
    )
    backup.start()
    need(until(lambda: any("export" in top or "snapshot" in top for top, _, _ in os.walk(c.dir + "/n3")), 30), "no cut")
    time.sleep(3)
    c.kill(2)
    backup.join()
    c.start(2)
    need(steady(c), "the node did not come back")
kill_all(c)

c.dir = TMP + "/restored"
code, said = skald("restore", "--from", *BUCKET, "--dir", c.dir, "--port", BASE)
need(code == 0, said)
c.file = json.load(open(c.dir + "/cluster.json"))
c.start_all()
kept = sum(c.state(f"wallet/w{n}")["balance"] for n in range(150))
whole = all(code == 0 and "stand in" in said and "Starting again" not in said for code, said in reports)
verdict(whole and kept == 150, f"{kept} of 150 deposits; {reports}")
