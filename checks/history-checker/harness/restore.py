"""Restores seconds from among a run's faults, each with some objects of the archive spoilt, and reads each back into DIR/restored.jsonl."""
import asyncio
import json
import random
import re
import shutil
import subprocess
import time
from datetime import UTC, datetime

import bucket
from cluster import JARS, JAVA, until
from history import History
from load import CLOCKS, TIMER_NAMES, Client
from network import BASE_PORT
from wire import Wire

PORT = BASE_PORT + 500


def copy_of(name):
    return name[:-16] + "0" * 16


def repeated(name, body):
    bucket.send("PUT", copy_of(name), body)


def damaged(name, body):
    at = random.randrange(len(body))
    bucket.send("PUT", name, body[:at] + bytes([body[at] ^ 1]) + body[at + 1:])


def missing(name, body):
    bucket.send("DELETE", name)


def skald_restore(folder, second):
    shutil.rmtree(folder, ignore_errors=True)
    done = subprocess.run([JAVA, "-Xmx512m", "--enable-native-access=ALL-UNNAMED", "-cp", f"{JARS}/*", "dev.skald.dist.Launcher", "restore",
                           "--from", bucket.NAME, "--endpoint", bucket.ENDPOINT, "--dir", folder, "--port", str(PORT), "--memory", "768MiB",
                           "--at", datetime.fromtimestamp(second, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")], capture_output=True, text=True)
    return done.returncode == 0, done.stdout + done.stderr


class Reader(Client):
    """A restored cluster makes no outside call, so its work goes on only as far as it can without one."""

    def __init__(self, folder, file):
        (folder / "targets.json").write_text(json.dumps([f"127.0.0.1:{PORT + 10 * n}" for n in range(1, len(file["nodes"]) + 1)]))
        super().__init__(folder, "ops.jsonl")
        self.wire, self.ids = Wire(file["token"]), iter(range(4 * 10**9, 5 * 10**9))

    async def must(self, method, path, body=None):
        attempt = (await self.send(method, path, body, tries=400, stream=False))[-1]
        if attempt["status"] not in (200, 404):
            raise TimeoutError(f"a restored cluster answers {attempt['status']} to {method} {path}")
        return attempt["body"] if attempt["status"] == 200 else {"status": "absent"}

    async def dump(self, key, log):
        before = len(log)
        while page := await self.must("POST", f"/v1/objects/log/{key}/dump", {"after": len(log)}):
            log += page
        return len(log) - before

    async def read_all(self, h, each):
        logs, sagas, grew = {key: [] for key in h.final["logs"]}, {}, True

        async def status(saga):
            if sagas.get(saga["id"]) not in ("completed", "compensated"):
                sagas[saga["id"]] = (await self.must("GET", f"/v1/sagas/{saga['type']}/{saga['id']}"))["status"]
        await each(self.dump(key, log) for key, log in logs.items())
        await each(self.timer(key, name, "cancel") for key in CLOCKS for name in TIMER_NAMES)
        end = time.monotonic() + 120
        while grew and time.monotonic() < end:
            await asyncio.sleep(5)
            await each(map(status, h.sagas.values()))
            grew = sum(await each(self.dump(key, log) for key, log in logs.items()))
        states = await each(self.must("GET", f"/v1/objects/log/{key}") for key in logs)
        return {"logs": logs, "sagas": sagas, "at_rest": not grew, "money": sum(state["state"]["balance"] for state in states)}


def read_back(folder, h, each):
    file = json.loads((folder / "cluster.json").read_text())
    with open(h.folder / "restored-nodes.log", "a") as log:
        nodes = [subprocess.Popen(node["command"], stdout=log, stderr=log) for node in file["nodes"]]
    try:
        reader = Reader(folder, file)
        until(lambda: all(asyncio.run(Wire("").attempt(node, "GET", "/health/steady"))["status"] == 200 for node in reader.nodes), 120, 1)
        return asyncio.run(reader.read_all(h, each))
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def run(cluster, each):
    h, folder = History(cluster.folder), cluster.dir / "restored"
    begin, end = (int(h.wall(h.when(event)) / 1e6) for event in ("faults_begin", "healed"))
    with open(cluster.folder / "restored.jsonl", "w") as out:
        for spoil, count in ((repeated, 9), (damaged, 1), (missing, 1)):
            second = asked = random.randrange(begin + 10, end)
            intact = {name: bucket.send("GET", name) for name in bucket.objects_before(second - 1, count)}
            for name, body in intact.items():
                spoil(name, body)
            done, said = skald_restore(folder, second)
            times = [int(datetime.fromisoformat(time).timestamp()) for time in re.findall(r"\d{4}-[\d-]+T[\d:]+Z", said)]
            if not done and spoil is not repeated:  # The refusal must name a time that works.
                second = max((time for time in times if time < second), default=second)
                done, more = skald_restore(folder, second)
                said += more
            found = read_back(folder, h, each) if done else {}
            out.write(json.dumps(dict(found, spoilt=spoil.__name__, objects=list(intact), asked=asked, second=second, said=said)) + "\n")
            for name, body in intact.items():
                bucket.send("PUT", name, body)
                bucket.send("DELETE", copy_of(name))
