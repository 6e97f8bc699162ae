"""A real Kafka broker and one Connect worker on loopback, with the plugin installed as docs/kafka.md says."""
import zipfile

import glob
import http.client
import http.server
import json
import subprocess
from harness import BASE, CHECKOUT, HERE, JDK, PROCS, TMP, need, out, until

BROKER, REST = f"127.0.0.1:{BASE + 90}", BASE + 92
BYTES = "org.apache.kafka.connect.converters.ByteArrayConverter"
TEXT = "org.apache.kafka.connect.storage.StringConverter"


class Connect:
    """Each topic has one partition."""

    def __init__(self, cluster):
        self.cluster = cluster
        target = CHECKOUT + "/skald-kafka/target"
        goals = "-q -pl skald-kafka -am package -DskipTests dependency:build-classpath -Dmdep.outputFile=target/jars"
        subprocess.run([CHECKOUT + "/bin/maven", *goals.split()], cwd=CHECKOUT, check=True)
        zipfile.ZipFile(glob.glob(target + "/*-plugin.zip")[0]).extractall(TMP + "/plugins")
        own = ("/target/", "/dev/skald/", "/tools/jackson/", "/io/opentelemetry/")
        jars = ":".join(j for j in open(target + "/jars").read().split(":") if not any(part in j for part in own))
        out(JDK + "/bin/javac", "-proc:none", "-cp", jars, "-d", TMP + "/topics", HERE + "/../Topics.java")
        self.java = [JDK + "/bin/java", "-XX:TieredStopAtLevel=1", "-Xmx1g", "-cp", f"{TMP}/topics:{jars}"]
        self.log = open(TMP + "/kafka.log", "a")
        self.start_broker()
        self.start_worker()

    def spawn(self, *args):
        PROCS.append(subprocess.Popen([*self.java, *args], stdout=self.log, stderr=self.log))
        return PROCS[-1]

    def run(self, *args, text=""):
        return subprocess.check_output([*self.java, *args], input=text, stderr=self.log, text=True)

    def start_broker(self):
        with open(TMP + "/broker.properties", "w") as file:
            file.write(
                f"""process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://{BROKER},CONTROLLER://127.0.0.1:{BASE + 91}
                controller.quorum.voters=1@127.0.0.1:{BASE + 91}
                controller.listener.names=CONTROLLER
                log.dirs={TMP}/broker
                group.initial.rebalance.delay.ms=0
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1"""
            )
        self.run("kafka.tools.StorageTool", "format", "-t", "MkU3OEVBNTcwNTJENDM2Qg", "-c", file.name)
        self.spawn("kafka.Kafka", file.name)

    def start_worker(self):
        with open(TMP + "/worker.properties", "w") as file:
            file.write(
                f"""bootstrap.servers={BROKER}
                listeners=http://127.0.0.1:{REST}
                plugin.path={TMP}/plugins
                plugin.discovery=service_load
                key.converter={TEXT}
                value.converter={TEXT}
                offset.storage.file.filename={TMP}/offsets
                offset.flush.interval.ms=2000
                consumer.session.timeout.ms=6000"""
            )
        self.worker = self.spawn("org.apache.kafka.connect.cli.ConnectStandalone", file.name)
        need(until(lambda: self.ask("GET", "/health")[0] == 200, 90), "the worker did not start")

    def ask(self, method, path, body=None):
        try:
            link = http.client.HTTPConnection("127.0.0.1", REST, timeout=30)
            link.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"})
            answer = link.getresponse()
            return answer.status, json.loads(answer.read() or "{}")
        except (OSError, ValueError):
            return 0, {}

    def configure(self, name, settings):
        common = {
            "skald.urls": ",".join(f"http://127.0.0.1:{BASE + 10 * (i + 1)}" for i in range(self.cluster.n)),
            "skald.token": self.cluster.file["adminToken"],
            "skald.object": "wallet",
        }
        status, said = self.ask("PUT", f"/connectors/{name}/config", common | settings)
        need(status in (200, 201), f"the connector was refused: {said}")

    def sink(self, topic, handler):
        settings = {
            "connector.class": "dev.skald.kafka.SkaldSinkConnector",
            "topics": topic,
            "skald.handler": handler,
            "consumer.override.isolation.level": "read_committed",
            "key.converter": BYTES,
            "value.converter": BYTES,
            "errors.tolerance": "all",
            "errors.deadletterqueue.topic.name": topic + "-dead",
            "errors.deadletterqueue.topic.replication.factor": "1",
        }
        self.configure(topic, settings)

    def source(self, topic):
        self.configure(topic, {"connector.class": "dev.skald.kafka.SkaldSourceConnector", "topic": topic})
        need(until(lambda: self.offsets(topic), 30), "the source saved no place")

    def offsets(self, name):
        return self.ask("GET", f"/connectors/{name}/offsets")[1].get("offsets")

    def failure(self, name):
        """The messages of the connector's failed task, if it has one."""
        tasks = self.ask("GET", f"/connectors/{name}/status")[1].get("tasks", [])
        return [line for task in tasks for line in task.get("trace", "").splitlines() if not line.startswith("\t")]

    def write(self, topic, records):
        self.run("Topics", "write", BROKER, topic, text="".join(f"{key}\t{value}\n" for key, value in records))

    def read(self, topic):
        return [line.split("\t", 1) for line in self.run("Topics", "read", BROKER, topic).splitlines()]
