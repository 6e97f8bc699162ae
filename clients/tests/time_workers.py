"""Times a step in each kind of worker: alone, and as sagas of two steps on three real nodes."""

import statistics
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from test_worker_sagas import Shop, founding
from workers import KINDS, Worker, database

SIZES = {"small": ("", 300), "500 kB": ("x" * 500_000, 20)}


def median_ms(work, padding, count):
    def once():
        began = time.perf_counter()
        work(uuid.uuid4().hex, padding)
        return 1000 * (time.perf_counter() - began)

    return statistics.median([once() for _ in range(2 * count)][count:])


def report(name, work):
    times = [f"{size} {median_ms(work, *how):.1f} ms" for size, how in SIZES.items()]
    began = time.perf_counter()
    with ThreadPoolExecutor(16) as callers:
        list(callers.map(lambda _: work(uuid.uuid4().hex, ""), range(2000)))
    print(name, *times, f"{2000 / (time.perf_counter() - began):.0f} a second from 16 callers", sep="; ", flush=True)


def time_run(worker):
    def run(key, padding):
        assert worker.run(key, padding=padding)[0] == 200

    report(worker.kind, run)


def time_saga(shop, language):
    def sell(id, padding):
        assert shop.start(id, [language] * 2, padding=padding)["status"] == "completed"

    report("a saga in " + language, sell)


with database() as db, tempfile.TemporaryDirectory() as folder:
    report("the database alone", lambda key, _: db.rows("select act(%s, 1, %s)", key, key))
    for kind in KINDS["typescript"] + KINDS["python"]:
        with Worker(db, kind) as worker:
            time_run(worker)
    with (
        Worker(db, "http") as typescript,
        Worker(db, "asgi") as python,
        Shop(Path(folder)).up(*founding(typescript, python)) as shop,
    ):
        for language in [*KINDS] * 2:
            time_saga(shop, language)
