"""A sink with two tasks on four partitions, and two sources, go from 0.6.0 to this build by the changelog's steps: the cluster rolls, and then the plugin is replaced.
Then the topic is trimmed and `assume-lost` loses records. Half a rewind must not do, and a whole one must apply every record once, in order.
A new sink must then start, by the mend that it is given."""
import atexit
import json
import signal
import time
from connect import Connect, install_plugin
from harness import CHECKOUT, HERE, JDK, LIB, TMP, Cluster, need, out, skald, until, verdict
from operating import await_format, empty_disk, release, run, running, steady

KEYS = [f"w{i}" for i in range(24)]
SOURCES = ("steady", "waiting")
sent = ""


def compiled(lib, name):
    out(
        JDK + "/bin/javac",
        "-proc:none",
        "-cp",
        lib + "/*",
        "-d",
        TMP + name,
        HERE + "/../sink-ignores-lost-records/Tapes.java",
    )
    return TMP + name


def notes():
    return {c.state("wallet/" + key)["notes"] for key in KEYS}


def send(note):
    global sent
    sent += note
    kafka.write("notes", [(key, json.dumps({"note": note})) for key in KEYS])
    until(lambda: notes() == {sent} or kafka.failure("notes"), 90, 0.5)


def expect(ok, text):
    if not ok:
        verdict(
            False, f"{text}: sent {sent}, applied {notes()}, failures {[kafka.failure(n) for n in ('notes', *SOURCES)]}"
        )


def connect_all():
    kafka.sink("notes", "write", {"tasks.max": "2", "skald.token": tokens["sink"]})
    for name in SOURCES:
        kafka.configure(
            name,
            {"connector.class": "dev.skald.kafka.SkaldSourceConnector", "topic": name, "skald.token": tokens[name]},
        )
        need(until(lambda name=name: kafka.offsets(name), 60), "a source saved no place")


def has_every_change(topic):
    return len({value for _, value in kafka.read(topic)}) == len(KEYS) * len(sent)


def alter(name, method, body):
    for step in [("PUT", "stop", None), (method, "offsets", body), ("PUT", "resume", None)]:
        done = until(lambda s=step: kafka.ask(s[0], f"/connectors/{name}/{s[1]}", s[2])[0] // 100 == 2, 60, 1)
        need(done, f"Connect refused {step}")


def rewind(partitions):
    offsets = [
        {"partition": {"kafka_topic": "notes", "kafka_partition": p}, "offset": {"kafka_offset": 1}} for p in partitions
    ]
    alter("notes", "PATCH", {"offsets": offsets})


old = release("0.6.0")
c = Cluster("Tapes", compiled(out(old + "/bin/build"), "/old"), checkout=old, start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up", checkout=old)
scopes = {"sink": ["call:wallet/write", "inspect"]} | {name: ["list:wallet", "journal:wallet"] for name in SOURCES}
tokens = {name: run(c, "token", "add", name, *scopes[name], checkout=old).split()[-1] for name in scopes}
kafka = Connect(c, old, partitions=4)
connect_all()
send("a")
need(notes() == {"a"}, "the sink did not work on 0.6.0")

run(c, "upgrade", "--classpath", compiled(LIB, "/new"))
await_format(c, 7)
send("b")
expect(notes() == {"ab"}, "after the roll")
expect(until(lambda: all(map(has_every_change, SOURCES)), 60) and not kafka.failure("steady"), "a source lacks changes")

kafka.worker.kill()
kafka.worker.wait()
install_plugin(CHECKOUT)
kafka.start_worker()
connect_all()
send("c")
expect(notes() == {"abc"} and until(lambda: all(map(has_every_change, SOURCES)), 60), "on the new plugin")

run(c, "down")
c.start_all()
c.kill(1, signal.SIGTERM)
send("d")
need(notes() == {"abcd"}, "the sink did not work with a node down")
time.sleep(5)
c.kill(2)
c.kill(0)
empty_disk(c, 0)
c.start(0)
c.start(1)
need(running(c), "a node did not start")
run(c, "assume-lost", "n3", "--confirm", "n3")
need(steady(c), "the shards did not go on")
kafka.trim("notes")
send("e")
expect(notes() == {"abc"} and kafka.failure("notes"), "the sink did not stop at the loss")
rewind([0, 2])
expect(until(lambda: "may lack records" in str(kafka.failure("notes")), 60), "half a rewind was enough")
expect(all(sent.startswith(each) for each in notes()), "a record passed a lost one")
rewind(range(4))
until(lambda: notes() == {sent}, 90, 0.5)
kafka.sink("notes", "write", {"tasks.max": "3", "skald.token": tokens["sink"]})
send("f")
expect(notes() == {sent} and not kafka.failure("notes"), "after a whole rewind and a rebalance")

kafka.configure("late", kafka.ask("GET", "/connectors/notes/config")[1] | {"name": "late"})
kafka.allow("late", "loss")
committed = until(lambda: len(kafka.offsets("late") or []) == 4, 60)
expect(committed and notes() == {sent} and not kafka.failure("late"), "after the leave")
verdict(True, "every record was applied once and in order, and both sources wrote every change")
