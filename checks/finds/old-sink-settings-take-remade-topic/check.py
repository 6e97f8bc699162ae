"""After a backup, a sink is stopped, its topic is made again, and it is changed from wallets to accounts. The cluster is restored, and the
operator follows the manual. It fails if the new topic's records, which only ever went to accounts, go to wallets.
With CONTROL=1 the topic is kept."""
import time
from connect import BROKER, Connect
from harness import CONTROL, HERE, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up
from sinking import lasting_token, restore_with_token, safe_offset, set_offset, tell


def balances():
    states = [c.state(kind + "/ada") for kind in ("wallet", "account")]
    return [state["balance"] if isinstance(state, dict) else 0 for state in states]


def send(amount, count):
    total = sum(balances()) + amount * count
    kafka.write("fees", [("ada", '{"amount": %d}' % amount)] * count)
    need(until(lambda: sum(balances()) == total, 60), "the sink did not work")
    time.sleep(3)


def aim_at(kind):
    kafka.configure("fees", kafka.ask("GET", "/connectors/fees/config")[1] | {"skald.object": kind})


def says(text, seconds=30):
    return until(lambda: text in str(kafka.failure("fees")), seconds, 0.5)


c = Cluster("Purses", javac("../sink-recovers-by-the-manual/Purses.java"), nodes=1, jvm=QUICK_JVM)
token = lasting_token(c, "call:wallet/change", "call:account/change")
kafka = Connect(c)
kafka.sink("fees", "change", {"skald.token": token})
send(1, 3)
backup = back_up(c)
tell(kafka, "fees", "PUT", "pause")
time.sleep(3)
tell(kafka, "fees", "PUT", "stop")
time.sleep(1)
if not CONTROL:
    kafka.run(HERE + "/Remake.java", BROKER, "fees")
aim_at("account")
tell(kafka, "fees", "PUT", "resume")
kafka.allow_change("fees")
send(100, 5)
before = balances()

restore_with_token(c, backup, token)
need(says("Restart the task"), "the sink did not stop at the loss")
tell(kafka, "fees", "POST", "tasks/0/restart")
if says("Put those back"):
    aim_at("wallet")
if says("are safe"):
    print(kafka.failure("fees")[-1:])
    set_offset(kafka, "fees", safe_offset(kafka, "fees"))
if says("make that change again"):
    aim_at("account")
until(lambda: sum(balances()) == sum(before), 30)
said = f"the wallet and the account had {before} before the restore, and have {balances()} after the replay"
stopped_unharmed = kafka.failure("fees") and balances()[0] == before[0] and not CONTROL
verdict(balances() == before or stopped_unharmed, f"{said}; failures: {kafka.failure('fees')[-1:]}")
