"""A cluster backs itself up to SeaweedFS every few seconds and keeps one backup, through a proxy that drops requests and
answers, while its nodes are killed and paused under load. Then it is destroyed. Fails unless a restore from the bucket alone
has every deposit acknowledged before the last backup, and a wrong key, bucket or secret is refused. It needs `weed` on the PATH."""
import json
import os
import random
import re
import shutil
import signal
import threading
import time

from harness import BASE, TMP, Cluster, Offer, javac, need, skald, until, verdict
from seaweed import BUCKET, PROXY, start_proxy, start_store

lossy = threading.Event()


def fate(method):
    return random.choices(["passed", "lost", "unanswered", "cut"], [270, 10, 10, 1])[0] if lossy.is_set() else "passed"


def deposit(n):
    if n % 5 == 0:
        cluster.call(f"wallet/bulk{n}/quote", {"prices": {}, "note": os.urandom(50_000).hex()})
    return cluster.call(f"wallet/w{n}/deposit", {"amount": 1})[0] == 200


def last_backup():
    texts = "\n".join(cluster.once(i, "GET", "/metrics", raw=True, timeout=2)[1] for i in cluster.alive())
    return max(map(float, re.findall(r"^skald_backup_last_seconds\S* (\S+)", texts, re.M)), default=0)


def restore(folder, bucket=BUCKET, **env):
    return skald("restore", "--from", *bucket, "--dir", f"{TMP}/{folder}", "--port", BASE, env=env)


start_store()
start_proxy(fate)
schedule = {"to": BUCKET[0], "endpoint": f"http://127.0.0.1:{PROXY}", "every": "2s", "keep": 1}
cluster = Cluster("Till", javac("../Till.java"), options=[f"--set=backup.{k}={v}" for k, v in schedule.items()])
load = Offer(30, deposit)
need(until(last_backup, 60), "no first backup:\n" + cluster.log(0)[-1000:])
lossy.set()
for node in range(3):
    cluster.procs[node].send_signal(signal.SIGSTOP)
    time.sleep(7)
    cluster.procs[node].send_signal(signal.SIGCONT)
    time.sleep(3)
    cluster.kill(node)
    cluster.start(node)
    need(cluster.wait_healthy(), "a node did not come back")
    print(f"the last backup is {time.time() - last_backup():.0f} s old", flush=True)
lossy.clear()
calm = time.time()
resumed = until(lambda: last_backup() > calm, 45)
rows, cut = load.stop(), last_backup()
for node in range(3):
    cluster.kill(node)
warnings = {
    line for node in range(3) for line in cluster.log(node).splitlines() if re.search("damaged|key is not", line)
}
print("warnings of damage or of a wrong key:", len(warnings), sorted(warnings)[:4])
shutil.rmtree(cluster.dir)

refusals = [
    restore("key", SKALD_BACKUP_KEY="00" * 32),
    restore("secret", AWS_SECRET_ACCESS_KEY="wrong"),
    restore("bucket", ["s3://missing/till", *BUCKET[1:]]),
    restore("prefix", ["s3://backups/til", *BUCKET[1:]]),
]
print(*refusals, sep="\n")
code, said = restore("restored")
if code:
    verdict(False, said)
cluster.dir = TMP + "/restored"
cluster.file = json.load(open(cluster.dir + "/cluster.json"))
cluster.start_all()
numbers = {due: n for n, due in enumerate(load.dues)}
before = [numbers[due] for due, took, acknowledged in rows if acknowledged and due + took < cut - 2]
lost = [n for n in before if cluster.state(f"wallet/w{n}")["balance"] != 1]
verdict(
    resumed and not lost and all(code for code, _ in refusals),
    f"backups resumed: {resumed}; {len(lost)} of {len(before)} deposits are missing",
)
