"""After a backup, a sink is changed from wallets to accounts, and later changed back. The cluster is restored, and the operator replays the
two changes in turn, each with the leave that was given for it. It fails if the records from after the second change go to accounts.
With CONTROL=1 there is no second change."""
import re
import time
from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up
from sinking import change, committed, lasting_token, restore_with_token, safe_offset, set_offset, tell

LEAVE = "skald.allow.change"


def balances():
    states = [c.state(kind + "/ada") for kind in ("wallet", "account")]
    return [state["balance"] if isinstance(state, dict) else 0 for state in states]


def send(amount):
    total = sum(balances()) + amount
    kafka.write("fees", [("ada", '{"amount": %d}' % amount)])
    need(until(lambda: sum(balances()) == total, 60), "the sink did not work")
    time.sleep(3)


def settings():
    return kafka.ask("GET", "/connectors/fees/config")[1]


def says(text):
    return until(lambda: text in str(kafka.failure("fees")), 30, 0.5)


def use(kind, leave):
    """Runs the sink with those settings until it fails or has read everything. Gives its status."""
    kafka.configure("fees", settings() | {"skald.object": kind, LEAVE: leave})
    time.sleep(3)
    until(lambda: kafka.failure("fees") or committed(kafka, "fees") == records, 30, 0.5)
    print(kind, leave, balances(), kafka.failure("fees")[-1:])
    return str(kafka.failure("fees"))


c = Cluster("Purses", javac("../sink-recovers-by-the-manual/Purses.java"), nodes=1, jvm=QUICK_JVM)
token = lasting_token(c, "call:wallet/change", "call:account/change")
kafka = Connect(c)
kafka.sink("fees", "change", {"skald.token": token})
send(1)
backup = back_up(c)
send(10)
change(kafka, "fees", {"skald.object": "account"})
first = settings()[LEAVE]
send(100)
if not CONTROL:
    change(kafka, "fees", {"skald.object": "wallet"})
second = settings()[LEAVE]
send(1000)
before, records = balances(), 4

restore_with_token(c, backup, token)
need(says("Restart the task"), "the sink did not stop at the loss")
tell(kafka, "fees", "POST", "tasks/0/restart")
need(says("Put those back"), "the sink did not ask for its earlier settings")
kafka.configure("fees", settings() | {"skald.object": "wallet", LEAVE: first})
need(says("are safe"), "the sink asked for no rewind")
set_offset(kafka, "fees", safe_offset(kafka, "fees"))
need(says("make that change again"), "the first settings did not stop at their change")

# The manual asks for the leave that was given for leaving these settings. The status may ask for another.
asked = re.search(LEAVE + r" to ([0-9a-f:]+)", use("account", second))
if asked:
    use("account", asked[1])
if not CONTROL and committed(kafka, "fees") < records:
    use("wallet", second)
said = f"the wallet and the account had {before} before the restore, and have {balances()} after the replay"
verdict(balances() == before, f"{said}; failures: {kafka.failure('fees')[-1:]}")
