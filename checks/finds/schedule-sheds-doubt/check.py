"""A schedule makes a call with no name. The lost cluster fired two such schedules after its backup. In the restored one, both fire
only after `end-recovery`: one is in the backup and long overdue, but its handler is paused; the other is set by a client's repeat
during the recovery. Neither may be charged twice; being listed is right. CONTROL=1: both fire before the recovery ends."""
import time
from harness import BASE, CONTROL, Cluster, javac, need, until, verdict
from restoring import Provider, back_up, lose_and_restore, operate, stalled_calls

provider = Provider()
c = Cluster("Billing", javac("Billing.java"), nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
refs = ["overdue", "repeated"]


def bill_later(ref):
    need(c.call(f"account/{ref}/billLater", {"ref": ref, "seconds": 10}, key=ref)[0] == 200, "the request failed")


def all_fired():
    return until(lambda: all(c.state("account/" + ref)["billed"] for ref in refs), 40)


bill_later("overdue")
operate(c, "pause", "account", "bill")
backup = back_up(c)
operate(c, "resume", "account", "bill")
bill_later("repeated")
need(until(lambda: all(map(provider.keys, refs)), 40), "the first cluster did not charge both")

lose_and_restore(c, backup)
operate(c, "release-calls", "--same-course")
bill_later("repeated")
if not CONTROL:
    print(operate(c, "end-recovery"))
operate(c, "resume", "account", "bill")
need(all_fired(), "the schedules did not fire")
time.sleep(3)
twice = [ref for ref in refs if len(provider.keys(ref)) > 1]
verdict(not twice, f"charged twice: {twice}; listed: {[row['key'] for row in stalled_calls(c)]}")
