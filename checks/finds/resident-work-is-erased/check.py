"""Secrets pass through sagas' inputs, steps, results, calls, events and callbacks, while shards split and nodes
restart. The objects are deleted, the retention ends, and the cluster is left idle. It fails if any secret is still in
a node's files well after `eraseWithin`, or if an object is deleted while a saga may still undo a step on it."""
import concurrent.futures
import os
import pathlib
import random
import re
import time
from harness import BASE, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM
from works import restart, split_any

SETTINGS = ["--set", "retention=8s", "--set", "eraseWithin=4s", "--provider", f"http://127.0.0.1:{BASE}"]
serve(lambda path, key, body: time.sleep(random.choice([0, 0.5, 3])) or (200, {}))
c = Cluster("Vault", javac("Vault.java"), options=SETTINGS, jvm=QUICK_JVM)
secrets = {os.urandom(12).hex(): number for number in range(300)}
wrong = []


def traces():
    found = {}
    for file in pathlib.Path(c.dir).glob("n*/data/**/*"):
        try:
            words = set(re.findall(rb"(?=([0-9a-f]{24}))", file.read_bytes().replace(bytes(4096), b"")))
        except OSError:
            continue
        if numbers := [secrets[word.decode()] for word in words if word.decode() in secrets]:
            found[str(file.relative_to(c.dir))] = sorted(numbers)[:5]
    return found


def confide(secret):
    number = secrets[secret]
    need(c.call(f"safe/s{number}/begin", {"text": secret, "waits": number % 3 == 0})[0] == 200, "a start failed")
    time.sleep(0.15)


def try_to_delete_held():
    for number in range(0, 60, 3):
        until(lambda: c.saga(f"keep/s{number}").get("step") == "go", 20)
        if c.ask("POST", f"/v1/objects/safe/held-s{number}/forget", {}, seconds=0)[0] == 200:
            wrong.append(f"held-s{number} was deleted under its saga")


with concurrent.futures.ThreadPoolExecutor(4) as pool:
    starts = pool.map(confide, secrets)
    try_to_delete_held()
    for _ in range(3):
        split_any(c)
        time.sleep(1.5)
    list(starts)
need(traces(), "no secret shows in the files even now")
restart(c, 0, 1, 2)
c.wait_healthy()
try_to_delete_held()
for number in range(0, len(secrets), 3):
    c.ask("POST", f"/v1/sagas/keep/s{number}/" + random.choice(["cancel", "signals/go"]), {"text": "", "waits": False})
    if number % 120 == 0:
        split_any(c)
need(until(lambda: not c.listing("running"), 40), "sagas still run")
time.sleep(2)
for number in secrets.values():
    for key in "s", "held-s", "told-s":
        if c.call(f"safe/{key}{number}/forget", {}, seconds=10)[0] != 200:
            verdict(False, f"{key}{number} can't be deleted, though its saga has ended")
time.sleep(8 + 2 + 4)
if not until(lambda: not traces(), 25, 2):
    wrong.append(f"secrets remain: {traces()}")
verdict(not wrong, f"{len(wrong)} faults {wrong}")
