"""Times the clients in turn against one real node. Run clients/check first, and then this with its Python."""

import itertools
import os
import statistics
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import cluster
import drivers

KEYS = map(str, itertools.count())
WORK = {
    "one small write": (2000, lambda client: client.append(key=next(KEYS)) == "1"),
    "one small read": (2000, lambda client: client.do("state", "empty") == []),
    "800 KB there and back": (10, lambda client: client.do("echo", size=50_000) is True),
    "10,000 writes": (2, lambda client: client.append_all((next(KEYS), 1) for _ in range(10_000)) == ["1"] * 10_000),
}


def cpu_seconds(client):
    fields = Path(f"/proc/{client.process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure(client, times, work):
    began, cpu = time.perf_counter(), cpu_seconds(client)
    assert all(work(client) for _ in range(times))
    return 1000 * (time.perf_counter() - began) / times, 1000 * (cpu_seconds(client) - cpu) / times


with ExitStack() as stack:
    node = stack.enter_context(cluster.notes(Path(stack.enter_context(tempfile.TemporaryDirectory()))))
    clients = [stack.enter_context(drivers.start(language)) for language in drivers.LANGUAGES]
    for client in clients:
        client.connect(node.urls, node.token)
    for name, (times, work) in WORK.items():
        rounds = [[measure(client, times, work) for client in clients] for _ in range(8)][3:]  # Three warm up.
        for client, runs in zip(clients, zip(*rounds, strict=True), strict=True):
            wall, cpu = zip(*runs, strict=True)
            took = f"{statistics.median(wall):.2f} ms ({min(wall):.2f} to {max(wall):.2f})"
            print(f"{name:22} {client.language:10} {took}, {statistics.median(cpu):.2f} ms of its CPU", flush=True)
