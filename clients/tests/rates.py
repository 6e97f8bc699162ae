"""Finds what one process of a client does a second, with few callers and with many. Run it as timing.py."""

import itertools
import statistics
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import cluster
import drivers

PREFIXES = (f"{round}-" for round in itertools.count())
WORK = {
    "calls": ({"do": "append", "number": "1"}, '"1"'),
    "states": ({"do": "state"}, "[]"),
    "starts": ({"do": "run", "wait": 0}, '"running"'),
}


def rate(client, callers, count, step, answer):
    began = time.perf_counter()
    assert client.do("crowd", next(PREFIXES), number=callers, size=count, step=step) == [answer]
    return count / (time.perf_counter() - began)


with ExitStack() as stack:
    node = stack.enter_context(cluster.notes(Path(stack.enter_context(tempfile.TemporaryDirectory()))))
    clients = [stack.enter_context(drivers.start(language)) for language in ("typescript", "python")]
    for client in clients:
        client.connect(node.urls * 2, node.token)  # With one URL, a client does not watch for silence.
    for (name, work), callers in itertools.product(WORK.items(), (1, 16, 64, 256)):
        count = 300 * int(callers**0.6)
        rounds = [[rate(client, callers, count, *work) for client in clients] for _ in range(5)][2:]  # Two warm up.
        for client, runs in zip(clients, zip(*rounds, strict=True), strict=True):
            found = f"{statistics.median(runs):.0f} a second ({min(runs):.0f} to {max(runs):.0f})"
            print(f"{name:7} {callers:4} callers {client.language:10} {found}", flush=True)
