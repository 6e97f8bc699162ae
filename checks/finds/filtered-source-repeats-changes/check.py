"""A source runs on a worker with exactly-once support, and has a transform that drops refused calls. A wallet takes three deposits and refuses
a fourth, and the task is then restarted. Fails unless the topic has each deposit once, or the connector is refused. CONTROL=1 has no transform.
"""

import json
import os

from connect import BROKER, REST, TEXT, Connect
from harness import BASE, CONTROL, HERE, JDK, TMP, Cluster, javac, need, out, until, verdict


class ExactlyOnce(Connect):
    def spawn(self, *args):
        alone = "--override transaction.state.log.%s=1"
        more = " ".join(alone % each for each in ("replication.factor", "min.isr", "num.partitions")).split()
        return super().spawn(*args, *(more if args[0] == "kafka.Kafka" else []))

    def start_worker(self):
        plugin = TMP + "/plugins/filter"
        out(JDK + "/bin/javac", "-proc:none", "-cp", self.java[-1], "-d", plugin, HERE + "/DropRefusals.java")
        os.makedirs(plugin + "/META-INF/services")
        with open(plugin + "/META-INF/services/org.apache.kafka.connect.transforms.Transformation", "w") as file:
            file.write("DropRefusals\n")
        with open(TMP + "/worker.properties", "w") as file:
            for kind in ("config", "offset", "status"):
                file.write(f"{kind}.storage.topic={kind}\n{kind}.storage.replication.factor=1\n")
            file.write(f"""bootstrap.servers={BROKER}
                group.id=workers
                exactly.once.source.support=enabled
                offset.storage.partitions=1
                listeners=http://127.0.0.1:{REST}
                plugin.path={TMP}/plugins
                plugin.discovery=service_load
                key.converter={TEXT}
                value.converter={TEXT}""")
        self.worker = self.spawn("org.apache.kafka.connect.cli.ConnectDistributed", file.name)
        need(until(lambda: self.ask("GET", "/health")[0] == 200, 90), "the worker did not start")


cluster = Cluster("Till", javac("../Till.java"), nodes=1)
kafka = ExactlyOnce(cluster)
settings = {
    "connector.class": "dev.skald.kafka.SkaldSourceConnector",
    "exactly.once.support": "required",
    "skald.urls": f"http://127.0.0.1:{BASE + 10}",
    "skald.token": cluster.file["adminToken"],
    "skald.object": "wallet",
    "topic": "changes",
}
transform = {} if CONTROL else {"transforms": "drop", "transforms.drop.type": "DropRefusals"}
status, said = kafka.ask("PUT", "/connectors/changes/config", settings | transform)
if status == 400 and not CONTROL:
    need("could not be found" not in str(said), str(said))
    verdict(True, f"the connector was refused: {said}")
need(until(lambda: kafka.offsets("changes"), 60), f"the source saved no place: {said}")


def deposit(*amounts):
    call = {"type": "wallet", "key": "ann", "handler": "deposit"}
    calls = [call | {"body": {"amount": amount}, "idempotencyKey": f"d{amount}"} for amount in amounts]
    need(cluster.ask("POST", "/v1/batch", calls)[0] == 200, "no deposits")


def written():
    changes = map(json.loads, kafka.run(HERE + "/Committed.java", BROKER, "changes").splitlines())
    return [change["body"]["amount"] for change in changes if change["outcome"] == "applied"]


deposit(1)
need(until(written, 60), "the source wrote nothing")
deposit(2, 3, -4)
need(until(lambda: 3 in written(), 30), "the source did not go on")
need(kafka.ask("POST", "/connectors/changes/tasks/0/restart")[0] == 204, "the task was not restarted")
deposit(5)
need(until(lambda: 5 in written(), 60), "the source did not go on after its restart")
verdict(written() == [1, 2, 3, 5], f"the deposits 1, 2, 3 and 5 are in the topic as {written()}")
