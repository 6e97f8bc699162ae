"""Runs one scenario, as the first process of fresh namespaces. Args: NAME DIR SEED."""
import asyncio
import json
import os
import random
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

import bucket
import check
import restore
from cluster import CLASSES, JARS, JAVA, Cluster, until
from history import History
from load import ALL_LOGS, CLOCKS, COLD, TIMER_NAMES, Client
from nemesis import Nemesis
from network import BASE_PORT, ROUTER
from newer import path_of
from plans import SCENARIOS
from shapes import family
from wire import Wire

HERE = Path(__file__).parent
PATIENCE = 120  # Seconds for everything to end, once all is healed.


async def each(jobs):
    room = asyncio.Semaphore(24)

    async def limited(job):
        async with room:
            return await job
    return await asyncio.gather(*map(limited, jobs))


class Audit(Client):
    """Reads everything back from a healed cluster."""

    def __init__(self, cluster, plan):
        super().__init__(cluster.folder, "audit-ops.jsonl")
        self.cluster, self.admin = cluster, Wire(cluster.admin_token)
        self.ids = iter(range(10**9, 2 * 10**9))
        self.history = History(cluster.folder)
        self.final = self.history.final
        own = [saga_id for saga_id in self.history.sagas if saga_id.startswith("own")]
        self.final["logs"] = {key: [] for key in ALL_LOGS + own + COLD * plan.cold}
        self.deadline = time.monotonic() + 3 * PATIENCE

    async def must(self, method, path, body=None, key=None):
        while time.monotonic() < self.deadline:
            attempt = (await self.send(method, path, body, key, tries=20, stream="%" not in path))[-1]
            if 200 <= attempt["status"] < 500 and attempt["status"] != 429:
                return attempt
        raise TimeoutError(f"a healed cluster gives no answer to {method} {path}")

    async def dump(self, key):
        log, before = self.final["logs"][key], len(self.final["logs"][key])
        while page := (await self.must("POST", f"/v1/objects/log/{key}/dump", {"after": len(log)}))["body"]:
            log += page
        return len(log) - before

    async def status(self, saga):
        if "final" in saga:
            self.final["sagas"][saga["id"]] = saga["final"]
            return
        attempt = await self.must("GET", path_of(saga["type"], saga["id"]))
        self.final["sagas"][saga["id"]] = attempt["body"] if attempt["status"] == 200 else {"status": "absent"}

    async def listing(self, what, field):
        rows, cursor = [], ""
        while cursor is not None:
            attempt = await self.admin.attempt(random.choice(self.nodes), "GET", f"/v1/admin/{what}?limit=1000" + (cursor and f"&cursor={cursor}"))
            if attempt["status"] != 200:
                return [f"status {attempt['status']}"]
            rows += attempt["body"][field] + attempt["body"]["unavailable"]
            cursor = attempt["body"]["next"]
        return rows

    async def journal(self, key):
        entries, cursor = [], ""
        while cursor is not None:
            path = f"/v1/objects/log/{key}/journal?limit=1000" + (cursor and f"&cursor={cursor}")
            attempt = await self.admin.attempt(random.choice(self.nodes), "GET", path)
            if attempt["status"] != 200:
                if time.monotonic() > self.deadline:
                    raise TimeoutError(f"a healed cluster answers {attempt['status']} to GET {path}")
                await asyncio.sleep(0.1)
                continue
            page = attempt["body"]
            entries += [[entry["number"], entry["message"], entry["outcome"]] for entry in page["entries"]]
            cursor = page["next"]
        self.final["journals"][key] = entries[::-1]

    async def drain(self, patience):
        """Cancels the endless schedules, and waits until nothing more happens."""
        await each(self.timer(key, name, "cancel") for key in CLOCKS for name in TIMER_NAMES)
        self.out.flush()
        end, last_change = time.monotonic() + patience, time.monotonic()
        while time.monotonic() < min(end, last_change + 4):
            self.final["running"] = await self.listing("running", "sagas")
            stalled = await self.listing("stalled", "stalled")
            self.final["refused"] = [row for row in stalled if isinstance(row, dict) and "refused" in row]
            self.final["stalled"] = [row for row in stalled if row not in self.final["refused"]]
            grew = sum(await each(map(self.dump, self.final["logs"])))
            if grew or self.final["running"] or self.final["stalled"] or check.calls_unanswered(self.final["logs"]):
                last_change = time.monotonic()
            await asyncio.sleep(0.5)
        await each(map(self.status, self.history.sagas.values()))
        await each(self.status({"type": kind, "id": saga_id}) for op in self.history.of("tree") for kind, saga_id, _ in family(op["type"], op["id"], op["job"]))

    async def repeat(self):
        """Repeats old requests, long after, and sends their keys and ids with other bodies."""
        answered = [op for op in self.history.of("write") if op.get("keyed") and op["tries"][-1]["status"] in (200, 422)]
        started = [op for op in self.history.of("start") if op["tries"][-1]["status"] in (200, 202)]

        async def again(op, method, key, other):
            same, changed = [await self.must(method, op["path"], body, key) for body in (op["body"], op["body"] | other)]
            self.final["repeats"].append({"first": op["tries"][-1], "same": same, "changed": changed, "id": op.get("id"), "v": key})
        await each([again(op, "POST", op["v"], {"v": "other"}) for op in random.sample(answered, min(1500, len(answered)))]
                   + [again(op, "PUT", None, {"tag": "other"}) for op in random.sample(started, min(500, len(started)))])

    async def run(self, plan):
        await self.drain(10 if plan.must_break else PATIENCE)  # A planted bug may keep it busy for ever.
        self.cluster.note("fault", name="last_crash")
        for node in self.cluster.nodes:
            node.stop()
        for node in self.cluster.nodes:
            node.start()
        if not until(self.cluster.steady, PATIENCE):
            raise TimeoutError("not steady after the last crash")
        self.wire.idle.clear()
        if plan.retention > 3600:
            await self.repeat()
            await each(map(self.journal, ALL_LOGS[:12] + CLOCKS[:4]))
        await each(map(self.state, self.final["logs"]))
        await each(self.hang(op["key"]) for op in self.history.of("hang", "purge"))

    async def hang(self, key):
        state, saga = [(await self.must("GET", path))["body"] for path in (f"/v1/objects/hang/{key}", f"/v1/sagas/stay/{key}")]
        self.final["hangs"][key] = {"state": state["state"], "saga": saga}

    async def state(self, key):
        self.final["states"][key] = (await self.must("GET", f"/v1/objects/log/{key}"))["body"]["state"]


def torment(cluster, nemesis, plan):
    """The first job decides how long the faults last."""
    def guarded(job):
        try:
            job(nemesis)
        except Exception:
            cluster.note("trouble", what="the harness failed: " + traceback.format_exc())
    threads = [threading.Thread(target=guarded, args=[job]) for job in plan.jobs]
    for thread in threads:
        thread.start()
    threads[0].join()
    nemesis.stop.set()
    for thread in threads:
        thread.join()


def main(name, folder, seed):
    plan = SCENARIOS[name]
    settings = plan.settings | {"retention": f"{plan.retention}s"} | (bucket.SETTINGS if plan.archive else {})
    if plan.archive:
        os.environ.update(bucket.SECRETS)
        os.environ.pop("AWS_SESSION_TOKEN", None)
    cluster = Cluster(folder, plan.nodes, settings, plan.bugs, plan.routers, plan.replicas, plan.regions)
    if plan.archive:
        bucket.start(cluster.dir / "bucket")
    os.environ["TOKEN"] = cluster.token
    subprocess.Popen([sys.executable, HERE / "service.py", folder, ROUTER, str(BASE_PORT)])
    if not until(lambda: cluster.steady() and cluster.settled(), PATIENCE):
        raise SystemExit("the new cluster did not become steady")
    cluster.usual_read = 0.001 * plan.cold
    for node in cluster.nodes:
        node.set_disk(0, cluster.usual_read)
    follower = plan.retention > 3600 and not plan.must_break and subprocess.Popen([sys.executable, HERE / "follow.py", folder, name], env=os.environ | {"TOKEN": cluster.admin_token})
    if follower and not until((folder / "following").exists, 30):
        raise SystemExit("the feed could not be followed")
    urls = ",".join(f"http://{node.address}" for node in cluster.nodes)
    clients = [subprocess.Popen([sys.executable, HERE / "load.py", folder, name, seed]),
               subprocess.Popen([JAVA, "-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData",
                                 "-cp", f"{CLASSES}:{JARS}/*", "lab.TypedLoad", folder, urls, str(plan.typed_rate)])]
    if follower:
        clients.append(subprocess.Popen([sys.executable, HERE / "watch.py", folder, seed]))
    if plan.newer_rate:
        clients.append(subprocess.Popen([sys.executable, HERE / "newer.py", folder, name, seed]))
        if not until((folder / "newer-ready").exists, 40):
            raise SystemExit("Skald's clients did not start")
    operator = plan.operator and subprocess.Popen([sys.executable, HERE / "operate.py", folder, seed], env=os.environ | {"TOKEN": cluster.admin_token})
    time.sleep(6)
    nemesis = Nemesis(cluster, seed)
    nemesis.copy_disks()
    time.sleep(4)
    cluster.note("faults_begin")
    torment(cluster, nemesis, plan)
    cluster.note("healed")
    for what, condition in (("steady", cluster.steady), ("settled", cluster.settled)):
        if until(condition, PATIENCE):
            cluster.note(what + "_at_last")
        else:
            cluster.note("trouble", what=f"not {what} {PATIENCE} s after healing")
            views = {node.name: node.get("/v1/admin/node") for node in cluster.nodes}
            (folder / f"not-{what}.json").write_text(json.dumps(views | {"directory": cluster.ask("/v1/admin/nodes")}, indent=1))
    time.sleep(6)
    cluster.note("load_ends", nodes=len(cluster.nodes), shards=(cluster.ask("/v1/admin/nodes") or {}).get("shards"))
    (folder / "stop").touch()
    for client in clients:
        if not until(lambda: client.poll() is not None, PATIENCE) or client.returncode:
            raise SystemExit(f"a client hung or failed: {client.args}")
    if operator:
        until(lambda: all("refused" in row for row in (cluster.ask("/v1/admin/stalled?limit=1000") or {"stalled": [{}]})["stalled"]), 30)
        (folder / "stop-operating").touch()
        if not until(lambda: operator.poll() is not None, PATIENCE) or operator.returncode:
            raise SystemExit("the operator hung or failed")
    audit = Audit(cluster, plan)
    try:
        asyncio.run(audit.run(plan))
    finally:
        (folder / "final.json").write_text(json.dumps(audit.final))
    (folder / "stop-following").touch()
    if follower and (not until(lambda: follower.poll() is not None, PATIENCE) or follower.returncode):
        raise SystemExit("the follower hung or failed")
    for node in cluster.nodes:
        node.stop()
    if plan.archive:
        restore.run(cluster, each)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]), sys.argv[3])
