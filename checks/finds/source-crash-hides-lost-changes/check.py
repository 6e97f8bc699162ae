"""With one node down, a deposit is made, and the source writes it to Kafka. The worker and the two other nodes then die together, one disk
is lost, and `assume-lost` loses that deposit. The worker is started again, and another deposit gets the lost one's number. It fails if the
topic has both, and the source runs on. With CONTROL=1 the worker saves its offset before it dies, and the source fails with 410."""
import json
import signal
import time
import connect
from harness import CONTROL, TMP, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, empty_disk, run, running, steady


class Connect(connect.Connect):
    flush_millis = 2000

    def spawn(self, *args):
        if args[-1] == TMP + "/worker.properties":
            with open(args[-1], "a") as file:
                file.write(f"\noffset.flush.interval.ms={self.flush_millis}\n")
        return super().spawn(*args)

    def restart(self):
        self.worker.kill()
        self.worker.wait()
        self.start_worker()
        self.source("changes")


def deposit(amount):
    need(c.call("wallet/ada/deposit", {"amount": amount})[0] == 200, "a deposit failed")


def changes():
    return sorted(
        {(each["number"], each["body"]["amount"]) for each in (json.loads(v) for _, v in kafka.read("changes"))}
    )


c = Cluster("Till", javac("../Till.java"), options=["--shards", 1], jvm=QUICK_JVM)
kafka = Connect(c)
kafka.source("changes")
if not CONTROL:
    kafka.flush_millis = 60_000  # Connect's default.
    kafka.restart()
deposit(1)
time.sleep(2)
c.kill(1, signal.SIGTERM)
deposit(500)
need(until(lambda: len(changes()) == 2, 30), "the source did not work")
time.sleep(5)

kafka.worker.kill()
c.kill(2)
c.kill(0)
empty_disk(c, 0)
c.start(0)
c.start(1)
need(running(c), "a node did not start")
run(c, "assume-lost", "n3", "--confirm", "n3")
need(steady(c), "the shard did not go on")
need(c.state("wallet/ada")["balance"] == 1, "the deposit was not lost")
kafka.restart()
deposit(7)
until(lambda: len(changes()) == 3 or kafka.failure("changes"), 30)
time.sleep(3)
said = f"the wallet has {c.state('wallet/ada')['balance']}, and the topic has these numbers and amounts: {changes()}"
verdict(kafka.failure("changes"), f"{said}; failures: {kafka.failure('changes')[-1:]}")
