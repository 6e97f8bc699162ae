"""Four sinks start sagas. With one node down they start 48 with the input 1. The shard then goes down, and the topics get a second record
for each id, with the input 2, which the sinks keep trying. `assume-lost` loses the first 48. A sink must stop until it is rewound. It fails
if a saga runs with the second record's input, ahead of the lost one. That is a race, which the four sinks make likely. With CONTROL=1 the
second records come after `assume-lost`."""
import signal
import time
from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, empty_disk, run, running, steady

TOPICS = {topic: [f"{topic}{i}" for i in range(12)] for topic in "abcd"}
IDS = sum(TOPICS.values(), [])


def balances(keys):
    return [c.state("wallet/" + each)["balance"] for each in keys]


def send(amount):
    for topic, ids in TOPICS.items():
        kafka.write(topic, [(each, amount) for each in ids])


c = Cluster("Orders", javac("Orders.java"), options=["--shards", 1], jvm=QUICK_JVM)
kafka = Connect(c)
for topic in TOPICS:
    kafka.write(topic, [(topic, 1)])
    kafka.sink(topic, "", {"skald.object": "", "skald.saga": "order"})
need(until(lambda: all(balances(TOPICS)), 60), "the sinks did not work")
time.sleep(2)
c.kill(1, signal.SIGTERM)
send(1)
need(until(lambda: all(balances(IDS)), 30), "the sinks did not work with a node down")
time.sleep(4)

c.kill(2)
c.kill(0)
empty_disk(c, 0)
c.start(0)
c.start(1)
need(running(c), "a node did not start")
if not CONTROL:
    send(2)
time.sleep(8)
run(c, "assume-lost", "n3", "--confirm", "n3")
need(steady(c), "the shard did not go on")
if CONTROL:
    send(2)
need(until(lambda: all(map(kafka.failure, TOPICS)), 30), "a sink did not stop at the loss")
run(c, "release-calls")
run(c, "end-recovery")
time.sleep(5)
passed = balances(IDS).count(2)
verdict(not passed, f"{passed} of {len(IDS)} sagas ran with the later record's input, before any rewind")
