"""A bonus becomes a dead letter, since the sink does not list its handler. The connector is made again under another name, with that
handler listed too. The bonus must not be both a dead letter and applied. CONTROL=1 keeps the name, and so only resets its offsets."""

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


def read_all(name, handlers, changed=False):
    kafka.configure(name, SINK | {"skald.handler": handlers})
    if changed:
        kafka.allow_change(name)

    def committed():
        return any(each["offset"]["kafka_offset"] == 2 for each in kafka.offsets(name) or [])

    need(until(lambda: committed() or kafka.failure(name), 60, 0.5), "the sink did not finish")


c = Cluster("Wallets", javac("Wallets.java"), nodes=1, jvm=QUICK_JVM)
kafka = Connect(c)
kafka.write("pay", [DEPOSIT, BONUS])
read_all("pay", "deposit")
kafka.ask("PUT", "/connectors/pay/stop")
need(until(lambda: kafka.ask("DELETE", "/connectors/pay/offsets")[0] == 200, 30, 0.5), "the offsets were not reset")
kafka.ask("DELETE", "/connectors/pay")
read_all("pay" if CONTROL else "pay2", "deposit,bonus", changed=CONTROL)
dead, balance = len(kafka.read("dead")), c.state("wallet/bob")["balance"]
verdict(not (dead and balance), f"a bonus of 100 left {dead} dead letters and a balance of {balance}")
