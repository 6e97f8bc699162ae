"""After a backup, a sink applies a record, and is then changed by the manual's steps to a new topic and a new type of object. The cluster is
restored, and the operator does what each status asks. It fails if the sink runs on without the lost record of its first topic.
With CONTROL=1 the change keeps the topic."""
import re
import time
from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up
from sinking import change, lasting_token, restore_with_token, tell

OLD = {"topics": "notes", "skald.object": "wallet"}
NEW = {"topics": "notes" if CONTROL else "notes2", "skald.object": "account"}


def notes():
    states = [c.state(kind + "/ada") for kind in ("wallet", "account")]
    return [state["notes"] if isinstance(state, dict) else "" for state in states]


def send(settings, note):
    kafka.write(settings["topics"], [("ada", '{"note": "%s"}' % note)])
    need(until(lambda: note in "".join(notes()), 60), "the sink did not work")
    time.sleep(3)


def use(settings):
    kafka.configure("notes", kafka.ask("GET", "/connectors/notes/config")[1] | settings)


def rewind(safe):
    offsets = [
        {"partition": {"kafka_topic": topic, "kafka_partition": 0}, "offset": {"kafka_offset": int(offset)}}
        for topic, offset in re.findall(r"(\w+)-0=(\d+)", safe)
    ]
    tell(kafka, "notes", "PUT", "stop")
    tell(kafka, "notes", "PATCH", "offsets", {"offsets": offsets})
    tell(kafka, "notes", "PUT", "resume")


c = Cluster("Tapes", javac("../restore-crosses-sink-change/Tapes.java"), nodes=1, jvm=QUICK_JVM)
token = lasting_token(c, "call:wallet/write", "call:account/write")
kafka = Connect(c)
kafka.sink("notes", "write", {"skald.token": token})
send(OLD, "a")
backup = back_up(c)
send(OLD, "b")
change(kafka, "notes", NEW)
send(NEW, "c")

restore_with_token(c, backup, token)
need(until(lambda: kafka.failure("notes"), 30), "the sink did not stop at the loss")
tell(kafka, "notes", "POST", "tasks/0/restart")
for _ in range(6):
    time.sleep(2)
    status = str(until(lambda: kafka.failure("notes"), 10, 0.5)[-1:])
    print(notes(), status)
    if safe := re.search(r"are safe: \{(.*?)\}", status):
        rewind(safe[1])
    elif "Put those back" in status:
        use(OLD)
    elif "make that change again" in status:
        use(NEW)
    else:
        break
failures = kafka.failure("notes")[-1:]
verdict(
    notes() == ["ab", "c"],
    f"the wallet and the account had ['ab', 'c'] before the restore, and have {notes()} after it; failures: {failures}",
)
