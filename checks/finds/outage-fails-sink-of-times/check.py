"""A sink's task starts, as after a rebalance, while Skald is down for 45 s. Its three records have a Timestamp.
Fails unless they are applied once Skald is back, with no operator's help. With CONTROL=1 that field is a plain int64."""

import json
import time

from connect import BYTES, Connect
from harness import CONTROL, Cluster, javac, until, verdict
from operating import QUICK_JVM

at = {"field": "paidAt", "type": "int64"} | ({} if CONTROL else {"name": "org.apache.kafka.connect.data.Timestamp"})
schema = {"type": "struct", "fields": [{"field": "amount", "type": "int64"}, at]}
deposit = json.dumps({"schema": schema, "payload": {"amount": 100, "paidAt": 1800000000000}})
c = Cluster("Deposits", javac("Deposits.java"), nodes=1, jvm=QUICK_JVM)
kafka = Connect(c)
kafka.write("deposits", [("w", deposit)] * 3)
c.stop_all()
kafka.configure(
    "deposits",
    {
        "connector.class": "dev.skald.kafka.SkaldSinkConnector",
        "topics": "deposits",
        "skald.handler": "deposit",
        "consumer.override.isolation.level": "read_committed",
        "key.converter": BYTES,
        "value.converter": "org.apache.kafka.connect.json.JsonConverter",
    },
)
time.sleep(45)
c.start_all()
until(lambda: c.state("wallet/w")["balance"] == 300, 20, 0.5)
balance = c.state("wallet/w")["balance"]
verdict(balance == 300, f"three deposits of 100 left a balance of {balance}, with failures {kafka.failure('deposits')}")
