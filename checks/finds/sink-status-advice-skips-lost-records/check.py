"""After a backup, a sink is changed from wallets to accounts, and the cluster is restored. The status offers a way for the new settings
"to have all the records instead", and the operator does all that it then asks. It fails if the sink runs on without the lost records.
With CONTROL=1 the operator also rewinds the sink, which no status has asked for."""
import re
import time
from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up
from sinking import change, committed, lasting_token, restore_with_token, safe_offset, set_offset, tell


def balances():
    states = [c.state(kind + "/ada") for kind in ("wallet", "account")]
    return [state["balance"] if isinstance(state, dict) else 0 for state in states]


def send(amount):
    total = sum(balances()) + amount
    kafka.write("fees", [("ada", '{"amount": %d}' % amount)])
    need(until(lambda: sum(balances()) == total, 60), "the sink did not work")
    time.sleep(3)


def status():
    return "".join(kafka.failure("fees")[-1:])


def obey(said):
    print(said)
    settings = kafka.ask("GET", "/connectors/fees/config")[1]
    if safe_offset(kafka, "fees") is not None:
        set_offset(kafka, "fees", safe_offset(kafka, "fees"))
        return
    if "remove that setting" in said:
        settings.pop("skald.allow.change", None)
    kafka.configure("fees", settings | dict(re.findall(r"set (skald.allow.\w+) to ([0-9a-f:]+)", said)))


c = Cluster("Purses", javac("../sink-recovers-by-the-manual/Purses.java"), nodes=1, jvm=QUICK_JVM)
token = lasting_token(c, "call:wallet/change", "call:account/change")
kafka = Connect(c)
kafka.sink("fees", "change", {"skald.token": token})
send(1)
backup = back_up(c)
send(10)
change(kafka, "fees", {"skald.object": "account"})
send(100)

restore_with_token(c, backup, token)
need(until(status, 30), "the sink did not stop at the loss")
tell(kafka, "fees", "POST", "tasks/0/restart")
need(until(lambda: "have all the records" in status(), 30), "the status offered the new settings nothing")
for _ in range(4):
    if until(status, 10):
        obey(status())
        time.sleep(3)
if CONTROL:
    set_offset(kafka, "fees", 1)
kafka.write("fees", [("ada", '{"amount": 1000}')])
until(lambda: status() or committed(kafka, "fees") == 4, 60)
said = f"of 1111, the wallet and the account have {balances()}, with {committed(kafka, 'fees')} offsets committed"
verdict(sum(balances()) == 1111, f"{said}; failures: {kafka.failure('fees')[-1:]}")
