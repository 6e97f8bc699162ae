"""After a backup, a sink is changed from wallets to accounts, and changed back before any record comes. The cluster is restored, and the operator
does what each status asks. It fails if a wallet's record goes to an account. With CONTROL=1 a record comes between the two changes."""
import time
from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up
from sinking import change, lasting_token, restore_with_token, safe_offset, set_offset, tell


def notes():
    states = [c.state(kind + "/ada") for kind in ("wallet", "account")]
    return [state["notes"] if isinstance(state, dict) else "" for state in states]


def send(note):
    kafka.write("notes", [("ada", '{"note": "%s"}' % note)])
    need(until(lambda: note in "".join(notes()), 60), "the sink did not work")
    time.sleep(1)


c = Cluster("Tapes", javac("../restore-crosses-sink-change/Tapes.java"), nodes=1, jvm=QUICK_JVM)
token = lasting_token(c, "call:wallet/write", "call:account/write")
kafka = Connect(c)
kafka.sink("notes", "write", {"skald.token": token})
send("a")
backup = back_up(c)
send("b")
change(kafka, "notes", {"skald.object": "account"})
if CONTROL:
    send("x")
change(kafka, "notes", {"skald.object": "wallet"})
send("c")
before, changes = notes(), ["account", "wallet"]

restore_with_token(c, backup, token)
need(until(lambda: kafka.failure("notes"), 30), "the sink did not stop at the loss")
tell(kafka, "notes", "POST", "tasks/0/restart")
for _ in range(8):
    time.sleep(2)
    until(lambda: kafka.failure("notes") or "c" in "".join(notes()), 20, 0.5)
    status = str(kafka.failure("notes")[-1:])
    print(notes(), status)
    if "are safe" in status:
        set_offset(kafka, "notes", safe_offset(kafka, "notes"))
    elif "make that change again" in status or "Put those back" in status:
        settings = kafka.ask("GET", "/connectors/notes/config")[1]
        kafka.configure("notes", settings | {"skald.object": changes.pop(0)})
    elif "If the change is meant" in status:
        kafka.allow_change("notes")
    else:
        break
verdict(notes() == before, f"the wallet and the account had {before}, and have {notes()} after the replay")
