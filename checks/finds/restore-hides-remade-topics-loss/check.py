"""A sink applies a, b and c, and a backup is taken. With the sink stopped, its topic is deleted and made again, and it then applies d and e.
The cluster is restored, which loses those, and the operator follows the manual. It fails if the sink then runs on without them.
With CONTROL=1 the topic is not made again."""
import time
from connect import BROKER, Connect
from harness import CONTROL, HERE, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up
from sinking import lasting_token, restart_and_rewind, restore_with_token, tell


def notes():
    state = c.state("wallet/w")
    return state["notes"] if isinstance(state, dict) else ""


def send(text, seconds):
    kafka.write("notes", [("w", '{"note": "%s"}' % note) for note in text])
    applied = until(lambda: text in notes(), seconds)
    time.sleep(3)
    return applied


c = Cluster("Tapes", javac("../restore-crosses-sink-change/Tapes.java"), nodes=1, jvm=QUICK_JVM)
token = lasting_token(c, "call:wallet/write")
kafka = Connect(c)
kafka.sink("notes", "write", {"skald.token": token})
need(send("abc", 60), "the sink did not work")
backup = back_up(c)
tell(kafka, "notes", "PUT", "stop")
time.sleep(2)
if not CONTROL:
    kafka.run(HERE + "/Remake.java", BROKER, "notes")
tell(kafka, "notes", "PUT", "resume")
need(send("de", 60), "the sink did not go on")

restore_with_token(c, backup, token)
offset = restart_and_rewind(kafka, "notes")
send("f", 15)
verdict(
    notes() == "abcdef" or "f" not in notes(),
    f'the wallet has "{notes()}" of "abcdef"; the rewind asked for: {offset}; failures: {kafka.failure("notes")[-1:]}',
)
