"""After a backup, a payout is made with no name. A deploy then gives the action a `callName()`, as the changelog advises. The cluster is
restored with the code that it last ran, as the checklist says, and the client repeats its request. The payout must not be made twice.
CONTROL=1 restores with the backup's own code."""

import json
import time
from harness import BASE, CONTROL, Cluster, build, need, verdict
from restoring import Provider, back_up, lose_and_restore, operate, refuses_same_course

provider = Provider()
unnamed, named = build("Payouts.java", 1), build("Payouts.java", 2)
c = Cluster("Payouts", unnamed, nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])


def pay():
    need(c.call("seller/ada/payOut", {"ref": "order-17"}, key="once")[0] == 200, "the request failed")
    time.sleep(3)
    return provider.keys("order-17")


backup = back_up(c)
need(pay(), "the payout was not made")
c.stop_all()
operate(c, "upgrade", "--classpath", named)
c.file = json.load(open(c.dir + "/cluster.json"))
c.start_all()
lose_and_restore(c, backup, *([] if CONTROL else ["--classpath", named]))
if refuses_same_course(c):
    operate(c, "release-calls")
verdict(len(pay()) == 1, f"paid out under {provider.keys('order-17')}")
