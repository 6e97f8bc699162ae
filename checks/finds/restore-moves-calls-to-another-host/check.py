"""A payout is made after a backup. The cluster is restored with the address of the provider's other region, which shares no keys, as its
key policy says. The client repeats its request during the recovery, so the call is in doubt. It must not go to that host.
CONTROL=1 keeps the address."""

import time
from harness import BASE, CONTROL, Cluster, javac, need, verdict
from restoring import Provider, back_up, lose_and_restore, operate, refuses_same_course

regions = [Provider(), Provider(port=BASE + 1)]
source = "../used-name-repeated-by-resolve/Payouts.java"
c = Cluster("Payouts", javac(source), nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])


def pay():
    need(c.call("seller/ada/payOut", {"ref": "order-17"}, key="once")[0] == 200, "the request failed")
    time.sleep(3)
    return [len(region.ledger) for region in regions]


backup = back_up(c)
need(pay() == [1, 0], "the payout was not made")
lose_and_restore(c, backup, "--app", f"pay=http://127.0.0.1:{BASE + (0 if CONTROL else 1)}/")
if refuses_same_course(c):
    operate(c, "release-calls")
paid = pay()
verdict(paid == [1, 0], f"the two regions have paid {paid} times")
