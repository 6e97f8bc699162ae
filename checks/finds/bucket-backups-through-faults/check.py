"""A cluster backs itself up to SeaweedFS every few seconds and keeps one backup, through a proxy that drops requests and
answers, while its nodes are killed and paused under load. Then it is destroyed. Fails unless a restore from the bucket alone
has every deposit acknowledged before the last backup, and a wrong key, bucket or secret is refused. It needs `weed` on the PATH."""
import re

import atexit
import http.client
import http.server
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from harness import BASE, Cluster, Offer, PROCS, TMP, javac, need, skald, until, verdict

need(shutil.which("weed"), "put SeaweedFS's weed on the PATH; conda-forge has it")
STORE, PROXY = BASE + 80, BASE + 89
os.environ.update(SKALD_BACKUP_KEY="5c" * 32, AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="a-secret-of-the-check")
os.environ.pop("AWS_SESSION_TOKEN", None)
BUCKET = ["s3://backups/till", "--endpoint", f"http://127.0.0.1:{STORE}"]
lossy = threading.Event()


def send(port, method, path, body=None, headers=None):
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    try:
        link.request(method, path, body, headers or {})
        return link.getresponse()
    except OSError:
        return None


def start_store():
    keys = {"accessKey": "test", "secretKey": os.environ["AWS_SECRET_ACCESS_KEY"]}
    with open(TMP + "/users.json", "w") as file:
        json.dump({"identities": [{"name": "test", "actions": ["Read", "Write", "List"], "credentials": [keys]}]}, file)
    command = """
        weed -logtostderr server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none
        -master.volumeSizeLimitMB=100 -volume.max=100 -volume.minFreeSpace=0 -filer.localSocket=filer.sock
        -s3 -s3.config=users.json -s3.port.iceberg=0 -s3.localSocket=s3.sock""".split()
    for server, port in zip(("s3", "filer", "volume", "master"), range(STORE, STORE + 8, 2)):
        command += [f"-{server}.port={port}", f"-{server}.port.grpc={port + 1}"]
        atexit.register(subprocess.run, ["rm", "-f", f"/tmp/seaweedfs-{server}-grpc-{port + 1}.sock"])
    PROCS.append(subprocess.Popen(command, cwd=TMP, stdout=open(TMP + "/weed.log", "w"), stderr=subprocess.STDOUT))
    need(until(lambda: send(STORE, "GET", "/") and send(STORE + 2, "POST", "/buckets/backups/"), 60), "no store")


class Proxy(http.server.BaseHTTPRequestHandler):
    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fate = random.choices(["passed", "lost", "unanswered", "cut"], [27, 1, 1, 1])[0] if lossy.is_set() else "passed"
        answer = None if fate == "lost" else send(STORE, self.command, self.path, body, dict(self.headers))
        if answer and fate != "unanswered":
            data = answer.read()
            self.send_response(answer.status)
            self.send_header("ETag", answer.getheader("ETag", ""))
            self.send_header("Content-Length", len(data))
            self.end_headers()
            self.wfile.write(data[: len(data) // 2] if fate == "cut" else data)

    do_GET = do_PUT = do_POST = do_DELETE = relay
    protocol_version = "HTTP/1.1"

    def handle(self):
        self.handle_one_request()

    def end_headers(self):
        self.send_header("Connection", "close")
        super().end_headers()

    def log_message(self, *args):
        pass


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
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PROXY), Proxy).serve_forever, daemon=True).start()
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
