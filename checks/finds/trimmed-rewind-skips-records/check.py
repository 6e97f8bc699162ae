"""A sink with auto.offset.reset=latest applies a, b and c after a backup, and a then leaves the topic. The cluster is restored, and the
operator sets the offset that the status calls safe. It fails if the sink then runs on without b and c, which are still in the topic,
and without skald.allow.loss. With CONTROL=1 the topic keeps a."""
import time
from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up
from sinking import committed, lasting_token, restart_and_rewind, restore_with_token


def notes():
    state = c.state("wallet/w")
    return state["notes"] if isinstance(state, dict) else ""


def send(text):
    kafka.write("notes", [("w", '{"note": "%s"}' % note) for note in text])


c = Cluster("Tapes", javac("../restore-crosses-sink-change/Tapes.java"), nodes=1, jvm=QUICK_JVM)
token = lasting_token(c, "call:wallet/write")
kafka = Connect(c)
send("")
kafka.sink("notes", "write", {"skald.token": token, "consumer.override.auto.offset.reset": "latest"})
time.sleep(8)
backup = back_up(c)
send("abc")
need(until(lambda: notes() == "abc" and committed(kafka, "notes") == 3, 60), "the sink did not work")
if not CONTROL:
    kafka.trim("notes")

restore_with_token(c, backup, token)
offset = restart_and_rewind(kafka, "notes")
time.sleep(6)
send("d")
until(lambda: "d" in notes(), 15)
verdict(
    notes() == "abcd" or "d" not in notes(),
    f'after a rewind to {offset} the wallet has "{notes()}" of "abcd"; failures: {kafka.failure("notes")[-1:]}',
)
