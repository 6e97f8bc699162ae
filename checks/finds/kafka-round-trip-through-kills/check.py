"""Deposits go in through the sink and their changes out through the source, while a shard splits, and a node and the
worker are killed. Some are refused, some don't fit their type and some are no JSON. Fails unless each good one is applied
once and in order, each bad one is a dead letter, the feed has no gap, and its numbers keep their digits.
Each change of the busiest wallet costs the source a round trip, as docs/kafka.md says, so it may lag but not stall."""
import json
import random

from harness import Cluster, javac, need, skald, until, verdict
from connect import Connect

cluster = Cluster("Till", javac("../Till.java"))
kafka = Connect(cluster)
kafka.source("changes")
DIGITS = "12345678901234567890.123456789010"
cluster.call("wallet/exact/quote", ('{"prices": {"tea": %s}, "note": ""}' % DIGITS).encode())

records, bad, expected = [], set(), {}
for n in range(1, 100_000):
    key = f"w{int(random.paretovariate(0.7)) % 200}"
    spoilt = {0: f'{{"amount": {-n}}}', 1: f'{{"amuont": {n}}}', 2: f"{{{n}"}.get(random.randrange(1000))
    records.append((key, spoilt or f'{{"amount": {n}}}'))
    if spoilt:
        bad.add(spoilt)
    else:
        old = expected.get(key, {"balance": 0, "count": 0, "hash": 0})
        expected[key] = dict(balance=old["balance"] + n, count=old["count"] + 1, hash=(old["hash"] * 31 + n) % 1000003)
kafka.write("deposits", records)
kafka.sink("deposits", "deposit")


def reach(share):
    done = until(lambda: cluster.state("wallet/w1")["count"] >= share * expected["w1"]["count"], 60, 0.02)
    if not done:
        verdict(False, f"the sink stopped at {cluster.state('wallet/w1')}: {kafka.failure('deposits')}")


def wrong():
    return [key for key, state in expected.items() if cluster.state("wallet/" + key) != state]


def unfed():
    fed = {json.dumps(json.loads(value).get("body")) for _, value in kafka.read("changes")}
    return {value for _, value in records} - bad - fed


def await_feed():
    """Waits until every change is in the topic, or no new one has come for 30 s."""
    while left := len(unfed()):
        if not until(lambda: len(unfed()) < left, 30):
            return


reach(0.05)
cluster.kill(0)
reach(0.2)
kafka.worker.kill()
print("the worker was killed at", cluster.state("wallet/w1")["count"], "of", expected["w1"]["count"])
cluster.start(0)
need(cluster.wait_healthy(), "the node did not come back")
kafka.start_worker()
kafka.sink("deposits", "deposit")
code, said = skald("split", 0, "--dir", cluster.dir)
need(code == 0, said)
kafka.source("changes")
reach(0.5)
cluster.kill(1)
reach(1)
until(lambda: not wrong(), 30)
late = wrong()
await_feed()
faults = {
    "wrong wallets": len({*late, *wrong()}),
    "missing changes": len(unfed()),
    "wrong dead letters": len(bad ^ {value for _, value in kafka.read("deposits-dead")}),
    "changed numbers": [value for key, value in kafka.read("changes") if key == "exact" and DIGITS not in value],
    "failures": kafka.failure("deposits") + kafka.failure("changes"),
}
verdict(not any(faults.values()), str(faults))
