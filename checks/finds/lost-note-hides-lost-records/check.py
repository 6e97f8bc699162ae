"""While n2 is down, a new sink applies the notes a and b, and is stopped. `assume-lost` loses both. The sink is resumed, and c comes.
Fails if it applies c without b. It may fail its task, or send the records again. CONTROL=1 stops n2 only after the note a."""

import time

from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, empty_disk, run, running, steady


def notes():
    return c.state("wallet/w")["notes"]


def write(note):
    kafka.write("notes", [("w", '{"note": "%s"}' % note)])


def operate(method, path):
    need(until(lambda: 200 <= kafka.ask(method, "/connectors/notes/" + path)[0] < 300, 30, 1), "no " + path)


c = Cluster("Tapes", javac("../sink-ignores-lost-records/Tapes.java"), jvm=QUICK_JVM)
kafka = Connect(c)
write("a")
if not CONTROL:
    c.kill(1, 15)
kafka.sink("notes", "write")
need(until(lambda: notes() == "a", 40), "the sink did not work")
if CONTROL:
    c.kill(1, 15)
write("b")
need(until(lambda: notes() == "ab", 40), "the sink did not work")
operate("PUT", "stop")
time.sleep(5)
c.kill(2)
c.kill(0)
empty_disk(c, 0)
c.start(0)
c.start(1)
need(running(c), "a node did not start")
run(c, "assume-lost", "n3", "--confirm", "n3")
need(steady(c), "the shards did not go on")
need("b" not in notes(), "nothing was lost")
operate("PUT", "resume")
write("c")
need(until(lambda: "c" in notes() or kafka.failure("notes"), 40), "the sink did nothing")
verdict("abc".startswith(notes()), f'the wallet has "{notes()}", with failures {kafka.failure("notes")}')
