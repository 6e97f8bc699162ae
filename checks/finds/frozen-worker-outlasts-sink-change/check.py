"""A sink runs on two distributed workers, and is behind because Skald is down. One worker freezes. Skald returns, and the sink is changed
from wallets to accounts by the manual's steps. The worker then wakes. It fails if a record reaches both its wallet and its account.
With CONTROL=1 the worker wakes before the change."""
import signal
import time
from connect import BROKER, REST, TEXT, Connect
from harness import CONTROL, TMP, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from sinking import change, committed

KEYS = [f"w{i}" for i in range(16)]


class Workers(Connect):
    def start_worker(self, number=0):
        with open(f"{TMP}/worker{number}.properties", "w") as file:
            file.write(
                f"""bootstrap.servers={BROKER}
                listeners=http://127.0.0.1:{REST + number}
                plugin.path={TMP}/plugins
                plugin.discovery=service_load
                key.converter={TEXT}
                value.converter={TEXT}
                group.id=workers
                offset.flush.interval.ms=2000
                scheduled.rebalance.max.delay.ms=0
                consumer.session.timeout.ms=20000
                offset.storage.partitions=1
                status.storage.partitions=1
                """
            )
            for kind in ("config", "offset", "status"):
                file.write(f"{kind}.storage.topic={kind}\n{kind}.storage.replication.factor=1\n")
        self.worker = self.spawn("org.apache.kafka.connect.cli.ConnectDistributed", file.name)
        need(until(lambda: self.ask("GET", "/health")[0] == 200, 90), "the worker did not start")


def having(kind, note):
    return {key for key in KEYS if isinstance(state := c.state(f"{kind}/{key}"), dict) and note in state["notes"]}


def write(note):
    kafka.write("notes", [(key, '{"note": "%s"}' % note) for key in KEYS])


def workers():
    tasks = kafka.ask("GET", "/connectors/notes/status")[1].get("tasks", [])
    return {task["worker_id"] for task in tasks if task["state"] == "RUNNING"}


c = Cluster("Tapes", javac("../restore-crosses-sink-change/Tapes.java"), nodes=1, jvm=QUICK_JVM)
kafka = Workers(c, partitions=2)
kafka.start_worker(1)
kafka.write("notes", [])
kafka.sink("notes", "write", {"tasks.max": "2"})
need(until(lambda: len(workers()) == 2, 90), "the tasks are not on both workers")
time.sleep(8)
write("a")
need(until(lambda: committed(kafka, "notes") == len(KEYS), 60), "the sink did not work")
time.sleep(2)

c.kill(0, signal.SIGTERM)
write("b")
time.sleep(3)
kafka.worker.send_signal(signal.SIGSTOP)
need(kafka.ask("PUT", "/connectors/notes/pause")[0] == 202, "Connect refused the pause")
c.start_all()
if CONTROL:
    kafka.worker.send_signal(signal.SIGCONT)
time.sleep(25)
print("paused at", committed(kafka, "notes"))
change(kafka, "notes", {"skald.object": "account"})
need(until(lambda: committed(kafka, "notes") == 2 * len(KEYS), 90), f"the sink stopped: {kafka.failure('notes')}")
print("before it wakes,", len(having("wallet", "b")), "wallets and", len(having("account", "b")), "accounts have b")
kafka.worker.send_signal(signal.SIGCONT)
time.sleep(15)
wallets, accounts = having("wallet", "b"), having("account", "b")
verdict(
    wallets ^ accounts == set(KEYS),
    f"of {len(KEYS)} records, {len(wallets & accounts)} reached both a wallet and an account;"
    f" failures: {kafka.failure('notes')[-1:]}",
)
