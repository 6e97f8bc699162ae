"""A sink with JsonConverter reads three deposits whose schema has a Timestamp, paid_at. The handler takes that as a long,
in a @JsonCreator constructor that makes an Instant of it. Fails if they become dead letters while the task runs on.
The sink may apply them, or fail its task.
CONTROL=1 sends them to a record whose component is a long."""

import json

from connect import BYTES, Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

at = {"field": "paid_at", "type": "int64", "name": "org.apache.kafka.connect.data.Timestamp", "version": 1}
schema = {"type": "struct", "fields": [{"field": "amount", "type": "int64"}, at]}
deposit = json.dumps({"schema": schema, "payload": {"amount": 100, "paid_at": 1800000000000}})


def committed():
    return any(each["offset"]["kafka_offset"] == 3 for each in kafka.offsets("deposits") or [])


c = Cluster("Deposits", javac("Deposits.java"), nodes=1, jvm=QUICK_JVM)
kafka = Connect(c)
kafka.write("deposits", [("w", deposit)] * 3)
kafka.configure(
    "deposits",
    {
        "connector.class": "dev.skald.kafka.SkaldSinkConnector",
        "topics": "deposits",
        "skald.handler": "plain" if CONTROL else "deposit",
        "consumer.override.isolation.level": "read_committed",
        "key.converter": BYTES,
        "value.converter": "org.apache.kafka.connect.json.JsonConverter",
        "errors.tolerance": "all",
        "errors.deadletterqueue.topic.name": "dead",
        "errors.deadletterqueue.topic.replication.factor": "1",
    },
)
need(until(lambda: committed() or kafka.failure("deposits"), 60, 0.5), "the sink did nothing")
balance, failure, dead = c.state("wallet/w")["balance"], kafka.failure("deposits"), len(kafka.read("dead"))
verdict(
    dead == 0 and (balance == 300 or bool(failure)),
    f"three deposits of 100 left a balance of {balance} and {dead} dead letters, with failures {failure}",
)
