"""On 0.6.0, a sink is changed from wallets to accounts by that release's steps, and the cluster is then backed up. Cluster and plugin are upgraded.
The backup is restored, and the sink is rewound to the offset that its status calls safe. It fails if the record from before the change
reaches the account too. With CONTROL=1 no record comes before the change."""
import atexit
import time
from connect import Connect, install_plugin
from harness import CHECKOUT, CONTROL, HERE, JDK, LIB, TMP, Cluster, need, out, skald, until, verdict
from operating import await_format, release, run
from sinking import change, restart_and_rewind, restore_with_token


def compiled(lib, name):
    source = HERE + "/../restore-crosses-sink-change/Tapes.java"
    out(JDK + "/bin/javac", "-proc:none", "-cp", lib + "/*", "-d", TMP + name, source)
    return TMP + name


def notes():
    states = [c.state(kind + "/ada") for kind in ("wallet", "account")]
    return [state["notes"] if isinstance(state, dict) else "" for state in states]


def send(note):
    kafka.write("notes", [("ada", '{"note": "%s"}' % note)])
    need(until(lambda: note in "".join(notes()), 60), f"the sink did not work: {kafka.failure('notes')}")
    time.sleep(3)


old = release("0.6.0")
c = Cluster("Tapes", compiled(out(old + "/bin/build"), "/old"), nodes=1, checkout=old, start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up", checkout=old)
token = run(c, "token", "add", "sink", "call:wallet/write", "call:account/write", "inspect", checkout=old).split()[-1]
kafka = Connect(c, old)
kafka.sink("notes", "write", {"skald.token": token})
time.sleep(5) if CONTROL else send("a")
change(kafka, "notes", {"skald.object": "account"})
send("b")
backup = TMP + "/backup"
run(c, "backup", "--to", backup, checkout=old)

run(c, "upgrade", "--classpath", compiled(LIB, "/new"))
await_format(c, 7)
settings = kafka.ask("GET", "/connectors/notes/config")[1]
kafka.worker.kill()
kafka.worker.wait()
install_plugin(CHECKOUT)
kafka.start_worker()
kafka.configure("notes", settings)
send("c")
before = notes()

run(c, "down")
restore_with_token(c, backup, token)
offset = restart_and_rewind(kafka, "notes")
until(lambda: "c" in notes()[1] or kafka.failure("notes"), 30)
failures = kafka.failure("notes")[-1:]
verdict(
    notes() == before or bool(offset is None and failures),
    f"the wallet and the account had {before}, and have {notes()} after a rewind to the safe offset, {offset};"
    f" failures: {failures}",
)
