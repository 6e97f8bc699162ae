"""A sink gives a Connect Date, 2027-01-15, to a java.util.Date with @JsonFormat(pattern = "yyyy-MM-dd"). Fails if another
day is stored. The sink may also refuse the record. CONTROL=1 leaves the annotation out."""

import json

from connect import BYTES, Connect
from harness import CONTROL, Cluster, build, need, until, verdict
from operating import QUICK_JVM

DUE = {"field": "due", "type": "int32", "name": "org.apache.kafka.connect.data.Date", "version": 1}


def stored():
    return c.state("wallet/w")["due"]


c = Cluster("Bills", build("Bills.java", 2 if CONTROL else 1), nodes=1, jvm=QUICK_JVM)
kafka = Connect(c)
kafka.write("bills", [("w", json.dumps({"schema": {"type": "struct", "fields": [DUE]}, "payload": {"due": 20833}}))])
kafka.configure(
    "bills",
    {
        "connector.class": "dev.skald.kafka.SkaldSinkConnector",
        "topics": "bills",
        "skald.handler": "bill",
        "consumer.override.isolation.level": "read_committed",
        "key.converter": BYTES,
        "value.converter": "org.apache.kafka.connect.json.JsonConverter",
    },
)
need(until(lambda: stored() or kafka.failure("bills"), 60, 0.5), "the sink did nothing")
verdict(stored()[:10] in ("", "2027-01-15"), f"a bill due on 2027-01-15 was stored as due at '{stored()}'")
