"""Real nodes on loopback. They take free ports among the 1,000 from $PORTS. See .ci/suites for each suite's range."""

import json
import os
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager, suppress
from itertools import islice
from pathlib import Path

import urllib3

ROOT = Path(__file__).resolve().parents[2]
BUILT = ROOT / "clients/target"
PATIENCE = 120
FIRST_PORT = int(os.environ.get("PORTS", "7000"))
PORTS = iter(range(FIRST_PORT, FIRST_PORT + 1000))


def output(*command):
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def until(test):
    deadline = time.monotonic() + PATIENCE
    while not (found := test()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.02)
    return found


@contextmanager
def running(command, **options):
    with subprocess.Popen(list(map(str, command)), **options) as process:
        try:
            yield process
        finally:
            process.kill()


def free_ports(count=50):
    """The first of so many in a row. None is given twice, so that no late request reaches another test."""
    while len(ports := list(islice(PORTS, count))) == count:
        with suppress(OSError):
            for port in ports:
                socket.create_server(("127.0.0.1", port)).close()
            return ports[0]
    raise OSError(f"no free ports from {FIRST_PORT}")


def answers(url):
    try:
        return urllib3.request("GET", url, retries=False, timeout=5).status
    except urllib3.exceptions.HTTPError:
        return None


class Cluster:
    def __init__(self, stack, folder, port, size, *options):
        sizes = ["--nodes", size, "--memory", "768MiB", "--loops", 1, "--shards", 3]
        output(ROOT / "bin/skald", "init", "--dir", folder, "--port", port, *sizes, *options)
        described = json.loads((folder / "cluster.json").read_text())
        self.token, self.admin_token = described["token"], described["adminToken"]
        self.urls = [node["http"] for node in described["nodes"]]
        self.nodes = [stack.enter_context(running(node["command"], cwd=folder)) for node in described["nodes"]]
        until(lambda: all(answers(url + "/health/steady") == 200 for url in self.urls))

    def request(self, method, path, body=None, headers=None):
        """Asks the last node, as the admin, until the answer is definite."""
        return urllib3.request(
            method,
            self.urls[-1] + path,
            json=body,
            headers={"Authorization": "Bearer " + self.admin_token, **(headers or {})},
            timeout=PATIENCE,
            retries=urllib3.Retry(30, allowed_methods=None, status_forcelist=[429, 503]),
        )


@contextmanager
def notes(folder):
    with ExitStack() as stack:
        yield Cluster(stack, folder, free_ports(), 1, "--main", "Notes", "--classpath", BUILT / "java")


@contextmanager
def tidewell(folder, size, *options):
    port = free_ports(70)
    provider = f"http://127.0.0.1:{port}"
    with ExitStack() as stack:
        stack.enter_context(running([ROOT / "bin/skald", "provider", "--port", port]))
        cluster = Cluster(stack, folder, port, size, "--provider", provider, *options)
        until(lambda: answers(provider))
        yield cluster
