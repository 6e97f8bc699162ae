"""Sagas on three real nodes, whose steps run in both languages' workers while those are killed."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count, cycle

import urllib3
from cluster import BUILT, PATIENCE, ROOT, free_ports, output, until
from workers import KINDS, NEW, OLD, Worker


class Shop:
    def __init__(self, folder):
        self.folder = folder

    def skald(self, *words):
        return output(ROOT / "bin/skald", *words, "--dir", self.folder)

    @contextmanager
    def up(self, *options):
        try:
            self.skald("up", *options)
            self.described = json.loads((self.folder / "cluster.json").read_text())
            yield self
        finally:
            self.skald("down")

    def request(self, method, path, body=None):
        headers = {"Authorization": "Bearer " + self.described["adminToken"], "Prefer": "wait=5"}

        def ask():
            for node in self.described["nodes"]:
                try:
                    url = node["http"] + "/v1/" + path
                    answer = urllib3.request(method, url, json=body, headers=headers, timeout=PATIENCE, retries=False)
                except urllib3.exceptions.HTTPError:
                    continue
                if answer.status not in (429, 503):
                    assert answer.status < 300, answer.data
                    return answer.json()

        return until(ask)

    def shards(self):
        return self.request("GET", "admin/cluster")["shards"]

    def start(self, id, order=("typescript", "python"), waits=False, padding=""):
        sale = {"first": order[0], "second": order[1], "amount": 2**60 + 1, "padding": padding, "waits": waits}
        return self.request("PUT", "sagas/sale/" + id, sale)

    def end(self, id):
        def ended():
            saga = self.request("GET", "sagas/sale/" + id)
            return saga if saga["status"] in ("completed", "compensated") else None

        return until(ended)


def founding(typescript, python):
    return [
        *["--main", "Points", "--classpath", BUILT / "java", "--port", free_ports()],
        *["--memory", "768MiB", "--loops", 1, "--shards", 3],
        *["--app", f"typescript={typescript.url}", "--app", f"python={python.url}", "--app", f"secret={OLD}"],
    ]


def test_each_step_stands_once_or_is_undone_through_kills_a_split_a_deploy_and_a_restore(database, tmp_path):
    expected, orders, enough, numbers = {}, {}, threading.Event(), count()

    def sell(shop, number):
        id = f"sale-{number}"
        expected[id] = "compensated" if number % 3 == 0 else "completed"
        if expected[id] == "compensated":
            database.feel(id + ".2", "refuse")
        orders[id] = sorted(KINDS, reverse=number % 2 == 0)
        shop.start(id, orders[id])

    def keep_selling(shop):
        while not enough.wait(0.2):
            sell(shop, next(numbers))

    def kill_in_mid_step(shop, worker, language):
        """Each start puts it behind another kind of server."""
        for kind in cycle(KINDS[language]):
            id = f"killed-{next(numbers)}"
            expected[id], orders[id], worker.kind = "completed", [language] * 2, kind
            with database.holding(id + ".1") as hung, ThreadPoolExecutor() as starter:
                starter.submit(shop.start, id, orders[id])
                hung()
                worker.kill_and_start()
            if enough.wait(3):
                return

    def audit(shop):
        for id, status in expected.items():
            saga = shop.end(id)
            made = [database.effects(id + ".1"), database.effects(id + ".2")]
            if status == "completed":
                assert (saga["result"], made) == ({"amount": 2**60 + 1}, [[2**60 + 1]] * 2), id
            else:
                assert saga["status"] == status and made[0] == [2**60 + 1, -(2**60) - 1] and sum(made[1]) == 0, id

    with Worker(database, "http") as typescript, Worker(database, "wsgi") as python:
        with Shop(tmp_path / "first").up(*founding(typescript, python)) as shop, ThreadPoolExecutor(6) as pool:
            loads = [pool.submit(keep_selling, shop) for _ in range(4)]
            loads += [pool.submit(kill_in_mid_step, shop, *w) for w in [(typescript, "typescript"), (python, "python")]]
            try:
                shop.start("waiting", waits=True)
                until(lambda: len(expected) > 30)
                shards = shop.shards()
                shop.skald("split", shards[0]["shard"])
                until(lambda: len(shop.shards()) > len(shards))
                for file in shop.folder.glob("*/node.toml"):
                    file.write_text(file.read_text().replace(OLD, NEW))
                shop.skald("upgrade", "--classpath", BUILT / "java")
                typescript.secrets = python.secrets = [NEW]
                key = ["--settings-key", tmp_path / "key"]
                shop.skald("backup", "--to", tmp_path / "backup", *key)
                backed_up = len(expected)
                until(lambda: len(expected) > backed_up + 30)
            finally:
                enough.set()
            for load in loads:
                load.result()
            typescript.kill_and_start(), python.kill_and_start()
            shop.start("cancelled", waits=True)
            until(lambda: database.effects("cancelled.2"))
            shop.request("POST", "sagas/sale/cancelled/cancel")
            expected["cancelled"] = "compensated"
            audit(shop)

        restored = Shop(tmp_path / "restored")
        restored.skald("restore", "--from", tmp_path / "backup", "--port", free_ports(), *key)
        with restored.up():
            restored.skald("release-calls", "--same-course")
            # Nobody repeats the cancel, so only the worker knows that this sale's steps have been undone.
            restored.start("cancelled", waits=True)
            restored.request("POST", "sagas/sale/waiting/signals/go", "now")
            expected["waiting"] = "completed"
            for id, order in orders.items():
                restored.start(id, order)
            audit(restored)


USUAL = {
    "flag": True,
    "count": 7,
    "cents": 1250,
    "ratio": 0.1,
    "rate": 2.0,
    "price": 19.99,
    "huge": 1,
    "text": "",
    "bytes": "",
    "id": "123e4567-e89b-12d3-a456-426614174000",
    "link": "https://shop.example/a?b=c",
    "currency": "EUR",
    "day": "MONDAY",
    "instant": "2030-01-31T09:00:00Z",
    "offset": "2030-01-31T09:00:00+05:30",
    "local": "2030-01-31T09:00:00",
    "date": "2030-01-31",
    "time": "09:00:00",
    "duration": "PT0S",
    "note": None,
    "rates": [],
    "taken": {},
}
EXTREME = USUAL | {
    "count": -(2**31),
    "cents": 2**63 - 1,
    "ratio": 3.4028235e38,
    "rate": 1e-300,
    "price": 20,
    "huge": -(10**40),
    "text": 'Zoë "\U0001f39f"\n',
    "bytes": "/+8A",
    "instant": "1969-12-31T23:59:59.123456Z",
    "time": "23:59:59.123456",
    "duration": "PT49H30M0.5S",
    "note": "a gift",
    "rates": [2.5, 1e20, -1.0],
    "taken": {"snake_case": {"amount": -(2**63)}},
}


def test_each_kind_of_value_passes_through_both_workers_unchanged(database, tmp_path):
    with (
        Worker(database, "http") as typescript,
        Worker(database, "wsgi") as python,
        Shop(tmp_path / "cluster").up("--nodes", 1, *founding(typescript, python)) as shop,
    ):
        for id, values in enumerate([USUAL, EXTREME]):
            assert shop.request("PUT", f"sagas/echo/{id}", values)

            def ended(id=id):
                saga = shop.request("GET", f"sagas/echo/{id}")
                return saga if saga["status"] != "running" or "stalled" in saga else None

            assert until(ended) == {"status": "completed", "result": values}
