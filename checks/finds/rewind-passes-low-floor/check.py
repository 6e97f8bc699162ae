"""A sink applies a and b on 0.6.0. The cluster and the plugin are upgraded, the sink runs, and it is then moved to another type of object by
the manual's steps. It fails if a rewind then applies a and b again. With CONTROL=1 a record comes between the upgrade and the change."""
import atexit
import time
from connect import Connect, install_plugin
from harness import CHECKOUT, CONTROL, Cluster, need, skald, until, verdict
from operating import await_format, release, run
from restoring import compiled_for
from sinking import change, committed, set_offset

SOURCE = "../restore-crosses-sink-change/Tapes.java"


def notes(kind):
    state = c.state(kind + "/w")
    return state["notes"] if isinstance(state, dict) else ""


def send(text, kind):
    kafka.write("notes", [("w", '{"note": "%s"}' % note) for note in text])
    need(until(lambda: text in notes(kind), 60), "the sink did not work")
    time.sleep(3)


old = release("0.6.0")
c = Cluster("Tapes", compiled_for(old, SOURCE, 1), checkout=old, start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up", checkout=old)
kafka = Connect(c, old)
kafka.sink("notes", "write")
send("ab", "wallet")

run(c, "upgrade", "--classpath", compiled_for(CHECKOUT, SOURCE, 1))
await_format(c, 7)
kafka.worker.terminate()
kafka.worker.wait()
install_plugin(CHECKOUT)
kafka.start_worker()
kafka.sink("notes", "write")
time.sleep(8)
if CONTROL:
    send("x", "wallet")

change(kafka, "notes", {"skald.object": "account"})
send("c", "account")
end = committed(kafka, "notes")
set_offset(kafka, "notes", 0)
until(lambda: committed(kafka, "notes") == end or kafka.failure("notes"), 20)
verdict(
    notes("account") == "c",
    f'the wallet has "{notes("wallet")}", and the account "{notes("account")}" of "c"; failures: {kafka.failure("notes")[-1:]}',
)
