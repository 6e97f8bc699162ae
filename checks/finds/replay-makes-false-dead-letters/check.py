"""After a backup, producers drop the envelope from their JSON, and the sink's converter is changed to suit. The cluster is restored, and
the operator follows the manual. It fails if the replay does not finish, or if a record that is applied also becomes a dead letter.
TOLERANCE=none sets `errors.tolerance` so. With CONTROL=1 no record follows the change until the replay is over."""
import json
import os
import time
from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up
from sinking import change, committed, lasting_token, restore_with_token, safe_offset, set_offset, tell

ENVELOPES, TOLERANCE = "value.converter.schemas.enable", os.environ.get("TOLERANCE", "all")
SCHEMA = {"type": "struct", "fields": [{"field": "note", "type": "string"}]}


def notes():
    state = c.state("wallet/w")
    return state["notes"] if isinstance(state, dict) else ""


def send(note, wrapped):
    value = {"note": note}
    kafka.write("notes", [("w", json.dumps({"schema": SCHEMA, "payload": value} if wrapped else value))])
    need(until(lambda: note in notes(), 60), "the sink did not work")
    time.sleep(3)


def says(text):
    return until(lambda: text in str(kafka.failure("notes")), 30, 0.5)


def use(envelopes):
    kafka.configure("notes", kafka.ask("GET", "/connectors/notes/config")[1] | {ENVELOPES: envelopes})
    time.sleep(3)


def dead_letters():
    return [value for _, value in kafka.read("notes-dead")]


c = Cluster("Tapes", javac("../restore-crosses-sink-change/Tapes.java"), nodes=1, jvm=QUICK_JVM)
token = lasting_token(c, "call:wallet/write")
kafka = Connect(c)
converter = {"value.converter": "org.apache.kafka.connect.json.JsonConverter", ENVELOPES: "true"}
errors = {"errors.tolerance": TOLERANCE, "errors.deadletterqueue.context.headers.enable": "true"}
kafka.sink("notes", "write", {"skald.token": token} | converter | errors)
send("a", True)
backup = back_up(c)
send("b", True)
change(kafka, "notes", {ENVELOPES: "false"})
if not CONTROL:
    send("c", False)
need(not dead_letters(), "there was a dead letter before the restore")

restore_with_token(c, backup, token)
need(says("Restart the task"), "the sink did not stop at the loss")
tell(kafka, "notes", "POST", "tasks/0/restart")
need(says("Put those back"), "the sink did not ask for its earlier settings")
use("true")
need(says("are safe"), "the sink asked for no rewind")
set_offset(kafka, "notes", safe_offset(kafka, "notes"))
for _ in range(2):
    if not says("make that change again"):
        print(notes(), kafka.failure("notes"))
        tell(kafka, "notes", "POST", "tasks/0/restart")
use("false")
if CONTROL:
    send("c", False)
until(lambda: kafka.failure("notes") or committed(kafka, "notes") == 3, 30, 0.5)
dead = dead_letters()
verdict(
    notes() == "abc" and not dead,
    f'the wallet has "{notes()}" of "abc", and the dead letters are {dead}; failures: {kafka.failure("notes")[-1:]}',
)
