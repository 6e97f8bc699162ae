"""The TypeScript shop front and the Python script buy from real nodes, one of which is killed."""

import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from subprocess import PIPE

import cluster
import pytest
import urllib3
from cluster import BUILT, PATIENCE, ROOT, answers, free_ports, running, until

SCRIPTED = 30


@pytest.mark.parametrize(
    ("options", "victim"), [([], 0), (["--routers", 2, "--set-routers", "loops=1"], 3)], ids=["host", "router"]
)
def test_every_purchase_counts_once_though_a_node_is_killed(tmp_path, options, victim):
    port, bought, enough = free_ports(1), [], threading.Event()
    front = f"http://127.0.0.1:{port}"

    def shop(shopper):
        while not enough.is_set():
            order = f"{shopper}-{len(bought)}"
            for _ in range(2):  # A double click.
                page = urllib3.request("POST", f"{front}/orders/{order}", timeout=PATIENCE, retries=False)
                assert page.status == 200, page.data
            bought.append(order)

    with cluster.tidewell(tmp_path, 3, *options) as tidewell:

        def state(path):
            return tidewell.request("GET", "/v1/objects/" + path).json()["state"]

        tidewell.request("POST", "/v1/objects/stock/lamp/restock", {"quantity": 10**9}, {"Idempotency-Key": "k"})
        env = os.environ | {"SKALD_NODES": ",".join(tidewell.urls), "SKALD_TOKEN": tidewell.token, "PORT": str(port)}
        buy = [sys.executable, "-u", ROOT / "examples/buyer/buy.py", "monday", SCRIPTED]
        with running(["node", BUILT / "typescript/dist/server.js"], env=env), ThreadPoolExecutor() as pool:
            until(lambda: answers(front) == 200)
            shoppers = [pool.submit(shop, name) for name in "abcd"]
            try:
                until(lambda: bought)
                with running(buy, env=env, stdout=PIPE, text=True) as script:
                    lines = [script.stdout.readline() for _ in range(10)]
                    tidewell.nodes[victim].kill()
                    before = len(bought)
                    lines += script.stdout.readlines()
                    assert script.wait() == 0
                until(lambda: len(bought) > before + 20)
            finally:
                enough.set()
            for shopper in shoppers:
                shopper.result()

        assert sum("completed" in line for line in lines) == SCRIPTED
        assert state("stock/rope") == {"available": 0, "reserved": SCRIPTED}
        assert state("wallet/ada") == {"balance": 0, "spent": 500 * SCRIPTED}
        assert state("stock/lamp")["reserved"] == len(bought)
        assert all(state("order/" + order)["shipment"] for order in bought)
