"""A sink has Kafka's JsonConverter and errors.tolerance=all, but no dead-letter topic. The second of three deposits to one wallet is not JSON.
docs/kafka.md says: "With no such topic, the task fails". Fails if the sink goes past that record instead. CONTROL=1 has ByteArrayConverter.
"""

from connect import BYTES, Connect
from harness import BASE, CONTROL, Cluster, javac, need, until, verdict

cluster = Cluster("Till", javac("../Till.java"), nodes=1)
kafka = Connect(cluster)
kafka.write("deposits", [("ann", '{"amount": 1}'), ("ann", '{"amount": 10,}'), ("ann", '{"amount": 100}')])
settings = {
    "connector.class": "dev.skald.kafka.SkaldSinkConnector",
    "topics": "deposits",
    "skald.urls": f"http://127.0.0.1:{BASE + 10}",
    "skald.token": cluster.file["adminToken"],
    "skald.object": "wallet",
    "skald.handler": "deposit",
    "consumer.override.isolation.level": "read_committed",
    "key.converter": BYTES,
    "value.converter": BYTES if CONTROL else "org.apache.kafka.connect.json.JsonConverter",
    "value.converter.schemas.enable": "false",
    "errors.tolerance": "all",
}
status, said = kafka.ask("PUT", "/connectors/deposits/config", settings)
if status == 400:
    need("errors." in str(said), str(said))
    verdict(True, f"the connector was refused: {said}")


def committed():
    return sum(each["offset"]["kafka_offset"] for each in kafka.offsets("deposits") or [])


need(until(lambda: kafka.failure("deposits") or committed() == 3, 60), "the sink neither ended nor failed")
verdict(
    committed() <= 1,
    f"the committed offset is {committed()} of 3, the balance is {cluster.state('wallet/ann')['balance']}, "
    f"and the task's failures are {kafka.failure('deposits')[-1:]}",
)
