"""Watches lists, registers and sagas until DIR/stop exists, by long polls and by streams of events. Args: DIR SEED."""
import asyncio
import itertools
import json
import random
import sys
from pathlib import Path

from load import CLOCKS, LOGS, PROBES, Client
from wire import UNKNOWN, mono, read_message

REGISTERS = [f"watched{i}" for i in range(24)]
LAST_WORD = 60  # The most seconds for which a watch goes on after the load.


class Watcher(Client):
    def __init__(self, folder):
        super().__init__(folder, "watch.jsonl")
        self.ids, self.last, self.stopped_at = itertools.count(3 * 10**9), {}, None

    def is_over(self):
        return self.stopped_at and mono() > self.stopped_at + LAST_WORD * 1e6

    async def poll(self, path, after):
        wait = random.choice([1, 3, 10])
        attempt = await self.wire.attempt(random.choice(self.nodes), "GET", f"{path}/watch" + (after and f"?after={after}"),
                                          headers={"Prefer": f"wait={wait}"}, timeout=wait + 6)
        yield attempt | {"wait": wait}

    async def stream(self, path, after):
        """Each event is an attempt that began with the stream. A browser would wait for ever, but this gives up after 12 s of silence."""
        node, writer = random.choice(self.nodes), None
        attempt = {"node": node, "t0": mono(), "stream": True}
        try:
            reader, writer = await asyncio.wait_for(asyncio.open_connection(*node.split(":")), 3)
            resume = after and f"Last-Event-ID: {after}\r\n"
            writer.write(f"GET {path}/watch HTTP/1.1\r\nHost: {node}\r\nAuthorization: Bearer {self.wire.token}\r\n"
                         f"Accept: text/event-stream\r\n{resume}\r\n".encode())
            _, headers, text = await asyncio.wait_for(read_message(reader), 6)
            if "content-length" in headers and not text.startswith(b"retry"):
                yield attempt | {"t1": mono(), "status": json.loads(text)["status"], "body": json.loads(text)}
            while True:
                for line in text.splitlines():
                    if line.startswith(b"data: "):
                        body = json.loads(line[6:])
                        yield attempt | {"t1": mono(), "status": 200 if "version" in body else body["status"], "body": body}
                if "content-length" in headers:
                    return
                text = await asyncio.wait_for(reader.readuntil(b"\n\n"), 12)
        except (OSError, asyncio.IncompleteReadError):
            yield attempt | {"t1": mono(), "status": UNKNOWN, "body": None}
        finally:
            if writer:
                writer.close()

    async def watch(self, path, is_done):
        """One watcher's attempts, each with the version that the one before gave."""
        tries, after, ask = [], "", random.choice([self.poll, self.poll, self.stream])
        while not self.is_over():
            async for attempt in ask(path, after):
                if attempt["status"] == 200:
                    attempt["body"].get("state", {}).pop("pad", None)
                    after = attempt["version"] = attempt["body"].pop("version")
                    attempt["skipped"] = attempt["body"].pop("skipped", False)
                tries.append(attempt)
                if is_done(tries) or self.is_over():
                    return tries
            await asyncio.sleep(random.choice([0, 0, 0.2]) if tries and tries[-1]["status"] == 200 else 0.2)
        return tries

    async def watch_list(self, key):
        self.record("read", key=key, watched="list", tries=await self.watch(f"/v1/objects/log/{key}", lambda _: self.stopped_at))

    async def watch_register(self, key):
        def has_last(tries):
            return tries[-1]["status"] == 200 and tries[-1]["body"]["state"]["value"] == self.last.get(key)
        self.record("watch", key=key, watched="register", tries=await self.watch(f"/v1/objects/box/{key}", has_last))

    async def watch_saga(self, saga_id, path):
        def has_ended(tries):
            return sum(a["status"] == 404 for a in tries) > 3 or (tries[-1]["body"] or {}).get("status") in ("completed", "compensated")
        self.record("inspect", id=saga_id, path=path, body=None, watched="saga", tries=await self.watch(path, has_ended))

    async def write_register(self, key):
        """One write at a time, so their order is known. They are rare, so a change that is missed is not hidden by the next."""
        value, rest = 0, random.choice([0.3, 3, 8])
        while key not in self.last:
            await asyncio.sleep(random.uniform(0, rest))
            value = 0 if value and not self.stopped_at and random.random() < 0.2 else next(self.ids)
            if self.stopped_at:
                self.last[key] = value
            tries = await self.send("POST", f"/v1/objects/box/{key}/{'write' if value else 'erase'}", {"a": 0, "b": value}, self.fresh(), 2000)
            self.record("watched-write", key=key, value=value, tries=tries)

    async def run(self):
        async with asyncio.TaskGroup() as group:
            for key in REGISTERS:
                for job in (self.write_register, self.watch_register, self.watch_register):
                    group.create_task(job(key))
            for key in LOGS[:3] + CLOCKS[:3] + PROBES[:3]:
                group.create_task(self.watch_list(key))
            while not (self.folder / "stop").exists():
                self.refresh()
                group.create_task(self.saga(self.watch_saga))
                await asyncio.sleep(0.4)
            self.stopped_at = mono()
        self.out.close()


if __name__ == "__main__":
    random.seed("watch" + sys.argv[2])
    asyncio.run(Watcher(Path(sys.argv[1])).run())
