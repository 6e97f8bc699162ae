"""The answer to every tenth GET from the bucket breaks off halfway, so any request would succeed if it were repeated.
Fails unless a backup and a restore both finish. It needs `weed` on the PATH. CONTROL=1 drops those answers whole."""
import itertools

from harness import BASE, CONTROL, TMP, Cluster, javac, need, skald, verdict
from seaweed import BUCKET, PROXY, start_proxy, start_store

reads = itertools.count(1)
fault = "unanswered" if CONTROL else "cut"
start_store()
start_proxy(lambda method: fault if method == "GET" and next(reads) % 10 == 0 else "passed")
through_proxy = [BUCKET[0], "--endpoint", f"http://127.0.0.1:{PROXY}"]
cluster = Cluster("Till", javac("../Till.java"))
for n in range(20):
    cluster.call(f"wallet/w{n}/deposit", {"amount": 1})
code, said = skald("backup", "--dir", cluster.dir, "--to", *BUCKET)
need(code == 0, said)
results = {
    "backup": skald("backup", "--dir", cluster.dir, "--to", *through_proxy),
    "restore": skald("restore", "--dir", TMP + "/restored", "--port", BASE, "--from", *through_proxy),
}
failures = {name: said.splitlines()[-1] for name, (code, said) in results.items() if code}
verdict(not failures, f"failures: {failures}")
