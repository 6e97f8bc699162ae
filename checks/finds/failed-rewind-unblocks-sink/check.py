"""The sink applies the notes a and b, and `assume-lost` loses b, so the sink stops before c. The operator's rewind then misspells the topic,
and Connect rejects it. The resumed sink must stay stopped, and not apply c without b.
A rewind that succeeds must then bring b and c. CONTROL=1 resumes it with no attempt to rewind."""

import time

from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, empty_disk, run, running, steady


def notes():
    return c.state("wallet/w")["notes"]


def send(note):
    kafka.write("notes", [("w", '{"note": "%s"}' % note)])
    until(lambda: note in notes() or kafka.failure("notes"), 60)


def operate(verb):
    need(until(lambda: 200 <= kafka.ask("PUT", "/connectors/notes/" + verb)[0] < 300, 120, 1), "no " + verb)
    time.sleep(5)


def rewind(topic, offset):
    to = {"partition": {"kafka_topic": topic, "kafka_partition": 0}, "offset": {"kafka_offset": offset}}
    return kafka.ask("PATCH", "/connectors/notes/offsets", {"offsets": [to]})


c = Cluster("Tapes", javac("../sink-ignores-lost-records/Tapes.java"), jvm=QUICK_JVM)
kafka = Connect(c)
kafka.sink("notes", "write")
send("a")
c.kill(1, 15)
send("b")
need(notes() == "ab", "the sink did not work")
time.sleep(5)
c.kill(2)
c.kill(0)
empty_disk(c, 0)
c.start(0)
c.start(1)
need(running(c), "a node did not start")
run(c, "assume-lost", "n3", "--confirm", "n3")
need(steady(c), "the shards did not go on")
send("c")
need(notes() == "a" and kafka.failure("notes"), "the sink did not stop at the loss")
operate("stop")
answer = None if CONTROL else rewind("ntoes", 0)
need(CONTROL or answer[0] != 200, "Connect took the misspelt topic")
operate("resume")
until(lambda: notes() != "a" or kafka.failure("notes"), 60)
first = notes()
operate("stop")
need(until(lambda: rewind("notes", 1)[0] == 200, 60, 1), "Connect did not take the rewind")
operate("resume")
until(lambda: len(notes()) == 3, 60)
verdict(
    (first, notes()) == ("a", "abc"),
    f'the misspelt rewind got {str(answer)[:200]} and left "{first}"; after a sound one the wallet has "{notes()}"',
)
