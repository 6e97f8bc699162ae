"""A subscription is billed every 4 s, by calls that are named by their due time. Just after a backup its client sets it anew,
and is billed for five periods. The cluster is restored, and she repeats her request before calls are released.
No period may be charged again; being listed is right. CONTROL=1: she does not set it anew."""
import time
from datetime import datetime
from harness import BASE, CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import Provider, back_up, lose_and_restore, operate, stalled_calls


def subscribe(key):
    need(c.call("account/ada/subscribe", {}, key=key)[0] == 200, "she could not subscribe")


def charges_due_by(moment):
    bodies = [body for _, _, body, _ in list(provider.answers.values())]
    return sum(datetime.fromisoformat(body["due"]).timestamp() <= moment for body in bodies)


provider = Provider()
options = ["--app", f"pay=http://127.0.0.1:{BASE}/"]
c = Cluster("Billing", javac("../due-time-names-change/Billing.java"), nodes=1, options=options, jvm=QUICK_JVM)
subscribe("first")
backup = back_up(c)
if not CONTROL:
    subscribe("change")
paid = len(provider.ledger) + 5
need(until(lambda: len(provider.ledger) == paid, 40), "she was not billed")
lost_at = time.time()
lose_and_restore(c, backup)
if not CONTROL:
    subscribe("change")
operate(c, "release-calls", "--same-course")
time.sleep(8)
again = charges_due_by(lost_at) - paid
verdict(not again, f"{again} more charges for the time that the lost cluster had billed; {len(stalled_calls(c))} listed")
