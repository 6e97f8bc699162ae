"""After a backup, a sink is changed from wallets to accounts. A second change is refused, since the sink has failed with a later record applied.
The operator puts the settings back as the status says, and skips the record. The cluster is then restored, and the operator does what each status asks.
It fails if the accounts' records go to wallets. With CONTROL=1 the operator keeps `skald.allow.change`, against the status."""
import time
from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up
from sinking import change, committed, lasting_token, restore_with_token, safe_offset, set_offset, tell

LEAVE = "skald.allow.change"


def notes():
    states = [c.state(kind + "/ada") for kind in ("wallet", "account")]
    return [state["notes"] if isinstance(state, dict) else "" for state in states]


def send(note):
    kafka.write("notes", [("ada", '{"note": "%s"}' % note)])
    need(until(lambda: note in "".join(notes()), 60), "the sink did not work")
    time.sleep(3)


def settings():
    return kafka.ask("GET", "/connectors/notes/config")[1]


def says(text):
    return until(lambda: text in str(kafka.failure("notes")), 30, 0.5)


c = Cluster("Tapes", javac("../restore-crosses-sink-change/Tapes.java"), nodes=1, jvm=QUICK_JVM)
token = lasting_token(c, "call:wallet/write", "call:account/write")
kafka = Connect(c)
kafka.sink("notes", "write", {"skald.token": token, "errors.tolerance": "none"})
send("a")
backup = back_up(c)
send("b")
change(kafka, "notes", {"skald.object": "account"})
first = settings()[LEAVE]
send("c")

kafka.write("notes", [("bob", '{"note": []}'), ("ada", '{"note": "d"}')])
need(until(lambda: kafka.failure("notes"), 30) and notes() == ["ab", "cd"], f"no record passed a failed one: {notes()}")
change(kafka, "notes", {"skald.object": "wallet"})
need(says("Put the earlier settings back"), "the second change was not refused")
drops = f"with no {LEAVE}" in str(kafka.failure("notes")) and not CONTROL
kafka.configure("notes", settings() | {"skald.object": "account", LEAVE: "" if drops else first})
set_offset(kafka, "notes", 4)
need(until(lambda: committed(kafka, "notes") == 5, 30), "the sink did not go on")

restore_with_token(c, backup, token)
need(says("Restart the task"), "the sink did not stop at the loss")
tell(kafka, "notes", "POST", "tasks/0/restart")
for _ in range(8):
    time.sleep(2)
    status = str(until(lambda: kafka.failure("notes"), 10, 0.5)[-1:])
    print(notes(), status)
    if "are safe" in status:
        set_offset(kafka, "notes", safe_offset(kafka, "notes"))
    elif "Put those back" in status:
        kafka.configure("notes", settings() | {"skald.object": "wallet"})
    elif "make that change again" in status:
        kafka.configure("notes", settings() | {"skald.object": "account"})
    elif "Stopped at offset 3" in status:
        set_offset(kafka, "notes", 4)
    else:
        break
verdict(notes() == ["ab", "cd"], f"the wallet and the account had ['ab', 'cd'], and have {notes()} after the replay")
