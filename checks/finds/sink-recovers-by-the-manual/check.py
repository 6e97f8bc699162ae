"""A sink with two tasks on four partitions makes a dead letter after a backup, and is then changed. The cluster is restored, and the
operator follows the manual to its end. It fails unless every record took effect once, under the settings of its time, and the dead letter
never. The fee that was refused would be taken in the replay, since its wallet has been paid into since."""
import re
import time
from connect import Connect
from harness import Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up
from sinking import change, committed, lasting_token, restore_with_token, tell

KEYS = [f"w{i}" for i in range(16)]


def balance(kind, key):
    state = c.state(f"{kind}/{key}")
    return state["balance"] if isinstance(state, dict) else 0


def balances(kind):
    return {balance(kind, key) for key in KEYS}


def send(amount, kind, total):
    kafka.write("fees", [(key, '{"amount": %d}' % amount) for key in KEYS])
    need(until(lambda: balances(kind) == {total}, 60), "the sink did not work")
    time.sleep(3)


def settings():
    return kafka.ask("GET", "/connectors/fees/config")[1]


def expect(ok, text):
    if not ok:
        verdict(False, f"{text}: {balances('wallet')} and {balances('account')}; failures: {kafka.failure('fees')}")


def all_say(text):
    return until(lambda: sum(text in line for line in kafka.failure("fees")) >= 2, 60, 0.5)


c = Cluster("Purses", javac("Purses.java"), nodes=1, jvm=QUICK_JVM)
token = lasting_token(c, "call:wallet/change", "call:account/change")
kafka = Connect(c, partitions=4)
kafka.write("fees", [])
headers = {"errors.deadletterqueue.context.headers.enable": "true"}
kafka.sink("fees", "change", {"skald.token": token, "tasks.max": "2"} | headers)
send(1, "wallet", 1)
backup = back_up(c)
kafka.write("fees", [("ada", '{"amount": -30}')])
send(2, "wallet", 3)
change(kafka, "fees", {"skald.object": "account"})
send(4, "account", 4)

restore_with_token(c, backup, token)
need(c.call("wallet/ada/change", {"amount": 100})[0] == 200, "the deposit failed")
need(all_say("Restart the task"), "the sink did not stop at the loss")
tell(kafka, "fees", "POST", "restart?includeTasks=true")
expect(all_say("Put those back"), "the sink did not ask for its earlier settings")

kafka.configure("fees", settings() | {"skald.object": "wallet"})
expect(all_say("are safe"), "the sink asked for no rewind")
safe = re.findall(r"fees-(\d)=(\d+)", re.search(r"are safe: \{(.*?)\}", str(kafka.failure("fees")))[1])
places = [{"partition": {"kafka_topic": "fees", "kafka_partition": p}, "offset": {"kafka_offset": n}} for p, n in safe]
tell(kafka, "fees", "PUT", "stop")
tell(kafka, "fees", "PATCH", "offsets", {"offsets": places})
tell(kafka, "fees", "PUT", "resume")
expect(all_say("make that change again"), "the earlier settings did not stop at the change")

kafka.configure("fees", settings() | {"skald.object": "account"})
until(lambda: committed(kafka, "fees") == 3 * len(KEYS) + 1, 60)
expect((balances("wallet"), balances("account")) == ({3}, {4}), "wallets should have 3, and accounts 4")
expect(balance("wallet", "ada") == 100 and not kafka.failure("fees"), "the dead letter was applied, or a task failed")
verdict(True, "every record took effect once, under the settings of its time, and the dead letter did not")
