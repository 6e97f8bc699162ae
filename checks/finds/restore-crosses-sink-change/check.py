"""A sink gives a to a wallet, a backup is taken, and it gives it b. It is then changed by the manual's steps, and gives c to an account.
The cluster is restored, and the sink is rewound by the manual's steps. It fails if b, from before the change, then goes to the account.
With CONTROL=1 the backup is taken after the change."""
import time
from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up
from sinking import change, committed, lasting_token, restart_and_rewind, restore_with_token


def notes(kind):
    state = c.state(kind + "/w")
    return state["notes"] if isinstance(state, dict) else ""


def send(note, kind):
    kafka.write("notes", [("w", '{"note": "%s"}' % note)])
    need(until(lambda: note in notes(kind), 60), "the sink did not work")
    time.sleep(3)


c = Cluster("Tapes", javac("Tapes.java"), nodes=1, jvm=QUICK_JVM)
token = lasting_token(c, "call:wallet/write", "call:account/write")
kafka = Connect(c)
kafka.sink("notes", "write", {"skald.token": token})
send("a", "wallet")
backup = back_up(c)
send("b", "wallet")
change(kafka, "notes", {"skald.object": "account"})
if CONTROL:
    time.sleep(3)
    backup = back_up(c)
send("c", "account")

restore_with_token(c, backup, token)
offset = restart_and_rewind(kafka, "notes")
until(lambda: committed(kafka, "notes") == 3 and "c" in notes("account"), 20)
verdict(
    "b" not in notes("account"),
    f'after a rewind to {offset} the wallet has "{notes("wallet")}" of "ab", and the account "{notes("account")}" of "c";'
    f' failures: {kafka.failure("notes")[-1:]}',
)
