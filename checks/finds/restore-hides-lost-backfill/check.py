"""A sink joins a topic at its end, and a backup is taken. The operator then rewinds it to apply the two older records too. The cluster
is restored, which loses them, and the operator follows the manual. It fails if the sink then runs on without them.
With CONTROL=1 the backup is taken after those two are applied."""
import time
from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up
from sinking import committed, lasting_token, restart_and_rewind, restore_with_token, set_offset


def notes():
    state = c.state("wallet/w")
    return state["notes"] if isinstance(state, dict) else ""


def send(text):
    kafka.write("notes", [("w", '{"note": "%s"}' % note) for note in text])


c = Cluster("Tapes", javac("../restore-crosses-sink-change/Tapes.java"), nodes=1, jvm=QUICK_JVM)
token = lasting_token(c, "call:wallet/write")
kafka = Connect(c)
send("ab")
kafka.sink("notes", "write", {"skald.token": token, "consumer.override.auto.offset.reset": "latest"})
time.sleep(8)
backup = back_up(c)
set_offset(kafka, "notes", 0)
need(until(lambda: notes() == "ab" and committed(kafka, "notes") == 2, 60), "the sink did not work")
if CONTROL:
    backup = back_up(c)

restore_with_token(c, backup, token)
offset = restart_and_rewind(kafka, "notes")
send("c")
until(lambda: "c" in notes(), 15)
verdict(
    notes() == "abc" or "c" not in notes(),
    f'the wallet has "{notes()}" of "abc"; the rewind asked for: {offset}; failures: {kafka.failure("notes")[-1:]}',
)
