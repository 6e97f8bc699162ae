"""A node with a client loop keeps hundreds of calls open to Node.js's HTTP/2 server, over TLS. That refuses and resets
streams, sends GOAWAY, drops connections, shuts and opens its windows, and answers early, at great length or in part.
The node is paused now and then. Every order must complete with its own whole answer, under one key. It needs node and openssl."""

import collections
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from harness import BASE, HERE, JDK, PROCS, TMP, Cluster, Offer, javac, need, until, verdict
from operating import errors

quiet = {"check": True, "capture_output": True, "cwd": TMP}
certify = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=pay -addext subjectAltName=IP:127.0.0.1"
subprocess.run(certify.split(), **quiet)
subprocess.run(
    [JDK + "/bin/keytool", *"-import -noprompt -file cert.pem -keystore trust -storepass secret".split()], **quiet
)
PROCS.append(subprocess.Popen(["node", HERE + "/provider.js", TMP, str(BASE)], stdout=open(TMP + "/ledger", "w")))
trust = [f"-Djavax.net.ssl.trustStore={TMP}/trust", "-Djavax.net.ssl.trustStorePassword=secret"]
options = ["--loops", 3, "--app", f"pay=https://127.0.0.1:{BASE}/"]
c = Cluster("Shop", javac("Shop.java"), nodes=1, options=options, jvm=trust, memory="1GiB")


def order(number):
    sizes = {"sent": random.choice([0, 10, 10, 10, 10, 100_000]), "wanted": random.choice([0] + 58 * [3] + [500_000])}
    return c.saga(f"order/o{number}", sizes)


load = Offer(300, order, threads=32)
for _ in range(4):
    time.sleep(6)
    c.procs[0].send_signal(signal.SIGSTOP)
    time.sleep(random.choice([0.5, 3, 11]))
    c.procs[0].send_signal(signal.SIGCONT)
orders = [f"o{number}" for number in range(len(load.stop()))]
until(lambda: not c.listing("running"), 180, 1)
ledger = [line.split() for line in open(TMP + "/ledger")]
keys = collections.defaultdict(set)
for _, ref, key in (line for line in ledger if line[0] == "applied"):
    keys[ref].add(key)
need(len(orders) > 3000, "too few orders began")
ends = dict(zip(orders, ThreadPoolExecutor(32).map(lambda ref: c.saga("order/" + ref), orders)))
wrong = [(ref, end, keys[ref]) for ref, end in ends.items() if end.get("result") != "paid" or len(keys[ref]) != 1]
verdict(
    not wrong and not errors(c),
    f"{len(orders)} orders on {ledger.count(['connection'])} connections; {len(wrong)} wrong: {wrong[:4]} {errors(c)[:3]}",
)
