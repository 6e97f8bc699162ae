"""A producer stops sending schemas, so the sink's converter makes a dead letter of b. The operator changes the converter by the manual's
steps, and b is sent again. It fails if a rewind then applies the dead letter too. With CONTROL=1 a sound record follows it before the change."""
import json
from connect import BYTES, Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from sinking import change, committed, set_offset

SCHEMA = {"type": "struct", "fields": [{"field": "note", "type": "string"}]}


def notes():
    state = c.state("wallet/w")
    return state["notes"] if isinstance(state, dict) else ""


def send(value):
    before = committed(kafka, "notes")
    kafka.write("notes", [("w", json.dumps(value))])
    need(until(lambda: committed(kafka, "notes") > before, 60), "the sink did not work")


c = Cluster("Tapes", javac("../restore-crosses-sink-change/Tapes.java"), nodes=1, jvm=QUICK_JVM)
kafka = Connect(c)
kafka.sink("notes", "write", {"value.converter": "org.apache.kafka.connect.json.JsonConverter"})
send({"schema": SCHEMA, "payload": {"note": "a"}})
send({"note": "b"})
if CONTROL:
    send({"schema": SCHEMA, "payload": {"note": "x"}})
need(kafka.read("notes-dead") and "b" not in notes(), "b did not become a dead letter")

change(kafka, "notes", {"value.converter": BYTES})
send({"note": "b"})
before, end = notes(), committed(kafka, "notes")
set_offset(kafka, "notes", 0)
until(lambda: committed(kafka, "notes") == end or kafka.failure("notes"), 20)
verdict(notes() == before, f'the wallet had "{before}", and has "{notes()}" after the rewind')
