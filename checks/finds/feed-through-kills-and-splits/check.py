"""`skald follow` reads wallets' states and checkouts' outcomes while shards split and each node is killed. It fails if
an outcome is missed, repeated or wrong, or if a wallet's states have a gap or end unlike its export."""
import collections
import itertools
import json
import threading
import time
from harness import BASE, TMP, Cluster, need, skald, verdict
from operating import QUICK_JVM
from works import restart, split_any

c = Cluster(options=["--provider", f"http://127.0.0.1:{BASE}", "--app", "fullFeed=true"], jvm=QUICK_JVM)
ids, told, stop = itertools.count(), {}, threading.Event()
seen = {"wallet": [], "checkout": []}


def lines(*command):
    code, said = skald(*command, "--dir", c.dir)
    need(code == 0, f"{command} failed: {said[-300:]}")
    return [json.loads(line) for line in said.splitlines() if line.startswith("{")]


def follow():
    for kind, entries in seen.items():
        entries += lines("follow", kind, "--cursor-file", f"{TMP}/{kind}.cursors")


def shop():
    while not stop.wait(0.01):
        i = next(ids)
        cart = {"customer": f"c{i % 20}", "lines": [{"sku": "s", "quantity": 1}], "walletAmount": 1, "cardAmount": 0}
        cart |= {"card": "ok", "address": {"country": "GB" if i % 7 else "ZZ"}}
        while told.get(str(i)) not in ("completed", "compensated"):
            told[str(i)] = c.saga(f"checkout/{i}", cart, wait=10).get("status")


follow()
c.call("stock/s/restock", {"quantity": 1000000})
for customer in range(20):
    c.call(f"wallet/c{customer}/deposit", {"amount": 1000000})
shoppers = [threading.Thread(target=shop, daemon=True) for _ in range(6)]
for shopper in shoppers:
    shopper.start()
for victim in range(3):
    split_any(c)
    time.sleep(2)
    restart(c, victim)
    follow()
    c.wait_healthy()
stop.set()
for shopper in shoppers:
    shopper.join()
follow()

wrong = []
if sorted((each["id"], each["status"]) for each in seen["checkout"]) != sorted(told.items()):
    wrong.append("the outcomes differ from the answers")
numbers, states = collections.Counter(), {}
for change in seen["wallet"]:
    numbers[change["object"]] += 1
    states[change["object"]] = change.get("state")
    if change["number"] != numbers[change["object"]] or "state" not in change:
        wrong.append(change)
if states != {row["key"]: row["state"] for row in lines("export", "wallet")}:
    wrong.append("the last states differ from the export")
shards = len(c.ask("GET", "/v1/routes")[1]["shards"])
verdict(not wrong, f"{len(told)} checkouts, {len(seen['wallet'])} states, {shards} shards: {wrong[:3]}")
