"""While Skald is down, a sink reads a deposit, and then a bonus, whose handler its settings do not list yet. The operator adds that
handler, and Skald returns. The bonus must not be both a dead letter and applied. CONTROL=1 leaves Skald up."""

import time

from connect import BYTES, Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

SINK = {
    "connector.class": "dev.skald.kafka.SkaldSinkConnector",
    "topics": "pay",
    "consumer.override.isolation.level": "read_committed",
    "key.converter": BYTES,
    "value.converter": "org.apache.kafka.connect.json.JsonConverter",
    "value.converter.schemas.enable": "false",
    "errors.tolerance": "all",
    "errors.deadletterqueue.topic.name": "dead",
    "errors.deadletterqueue.topic.replication.factor": "1",
    # The harness's producer writes no headers.
    "transforms": "header",
    "transforms.header.type": "org.apache.kafka.connect.transforms.HeaderFrom$Value",
    "transforms.header.fields": "kind",
    "transforms.header.headers": "skald.handler",
    "transforms.header.operation": "move",
}
DEPOSIT, BONUS = ("ann", '{"kind": "deposit", "amount": 1}'), ("bob", '{"kind": "bonus", "amount": 100}')


def committed(offset):
    return any(each["offset"]["kafka_offset"] == offset for each in kafka.offsets("pay") or [])


c = Cluster("Wallets", javac("Wallets.java"), nodes=1, jvm=QUICK_JVM)
kafka = Connect(c)
kafka.write("pay", [DEPOSIT])
kafka.configure("pay", SINK | {"skald.handler": "deposit"})
need(until(lambda: committed(1), 60, 0.5), "the sink did nothing")
if not CONTROL:
    c.stop_all()
kafka.write("pay", [DEPOSIT, BONUS])
time.sleep(8)
kafka.configure("pay", SINK | {"skald.handler": "deposit,bonus"})
if not CONTROL:
    c.start_all()
kafka.allow_change("pay")
need(until(lambda: committed(3) or kafka.failure("pay"), 60, 0.5), "the sink did not finish")
dead, balance = len(kafka.read("dead")), c.state("wallet/bob")["balance"]
verdict(not (dead and balance), f"a bonus of 100 left {dead} dead letters and a balance of {balance}")
