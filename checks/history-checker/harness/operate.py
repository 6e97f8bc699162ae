"""An operator who retries and resolves stalled work, lifts quarantines and purges sagas, until DIR/stop-operating exists.
Its findings are true when it looks them up in the service's log. Writes DIR/operate.jsonl. Args: DIR SEED."""
import asyncio
import json
import random
import re
import sys
from pathlib import Path
from urllib.parse import quote

from load import Client, pick
from wire import mono


class Operator(Client):
    def __init__(self, folder):
        super().__init__(folder, "operate.jsonl")
        self.log, self.rest, self.calls, self.busy = open(folder / "service.jsonl"), "", {}, set()

    def fresh(self):
        return f"o{next(self.ids)}"

    def look_up(self, key):
        """The request that settled that key, or else the last, or None."""
        *lines, self.rest = (self.rest + self.log.read()).split("\n")
        for call in map(json.loads, lines):
            if not self.calls.get(call["key"], {}).get("effect"):
                self.calls[call["key"]] = call
        return self.calls.get(key)

    async def retry(self, owner):
        self.record("retry", owner=owner, tries=await self.send("POST", f"/v1/admin/retry/{owner}", key=self.fresh(), tries=200))

    async def resolve(self, owner, key):
        """Only a finding that names the last attempt can be recorded for a call in doubt, so it looks again before each."""
        more, repeat = {}, random.random() < 0.4
        for _ in range(3):
            call = self.look_up(key)
            applied = call["effect"] not in (None, "declined")
            if applied:
                body = {"applied": True} | ({} if call["path"] in ("/refund", "/unpay") else {"result": call["effect"]})
            else:
                body = {"applied": False} | more | ({"repeat": True} if repeat else {})
            await asyncio.sleep(random.choice([0, 0.1, 0.6]))
            tries = await self.send("POST", f"/v1/admin/resolve/{owner}/{key}", body, self.fresh(), 200)
            self.record("resolve", call=call, body=body, tries=tries)
            if not (stopped := tries[-1]["status"] == 409 and re.search(r"--after-attempt (\d+)$", tries[-1]["body"]["detail"])):
                break
            more = {"afterAttempt": int(stopped[1])}
        if tries[-1]["status"] != 200 or len(tries) > 1:
            await self.retry(owner)  # A 409 may have stopped it for ten minutes.

    async def treat(self, row):
        owner, call = f"{row['type']}/{quote(row['key'], safe='')}", self.look_up(row.get("call"))
        if owner not in self.busy and len(self.busy) < 30:
            self.busy.add(owner)
            if call and call["path"] != "/before" and not (self.folder / "stop").exists() and random.random() < 0.7:
                await self.resolve(owner, row["call"])
            else:
                await self.retry(owner)
            self.busy.remove(owner)

    async def hang(self):
        key, body = self.fresh(), {"how": pick(event=1, schedule=1), "until": mono() + random.choice([700_000, 1_500_000])}
        self.record("hang", key=key, tries=await self.send("POST", f"/v1/objects/hang/{key}/ask", body, key, 200))

    async def purge(self, hangs):
        """A purge races a saga's end. Then the start is repeated, and sent with another body."""
        key, body = self.fresh(), {"until": mono() + 800_000 * hangs}
        path, purge = f"/v1/sagas/stay/{key}", f"/v1/admin/purge/stay/{key}"
        start, tries = await self.send("PUT", path, body, tries=200), []
        while len(tries) < 400 and not (tries and tries[-1]["status"] in (200, 404)):
            tries += await self.send("POST", purge)
            await asyncio.sleep(0.2)
        same, other = [(await self.send("PUT", path, each, tries=200))[-1] for each in (body, {"until": 0})]
        self.record("purge", key=key, start=start[-1], same=same, other=other, tries=tries)

    async def run(self):
        async with asyncio.TaskGroup() as tasks:
            while not (self.folder / "stop-operating").exists():
                self.refresh()
                page = await self.wire.attempt(random.choice(self.nodes), "GET", "/v1/admin/stalled?limit=1000", timeout=1)
                rows = [row for row in page["body"]["stalled"] if "refused" not in row] if page["status"] == 200 else []
                for row in random.sample(rows, min(len(rows), 12)):
                    tasks.create_task(self.treat(row))
                if any(row["type"] == "hang" and "paused" in row["reason"] for row in rows):
                    tasks.create_task(self.send("POST", "/v1/admin/resume/hang/sleep"))
                if not (self.folder / "stop").exists():
                    tasks.create_task(self.hang() if random.random() < 0.04 else self.purge(random.random() < 0.02))
                await asyncio.sleep(0.25)
        self.out.close()


if __name__ == "__main__":
    random.seed(sys.argv[2])
    asyncio.run(Operator(Path(sys.argv[1])).run())
