"""As restore-moves-calls-to-another-host, but the setting that `--app` changes is a host and port, and no URL."""
import time
from harness import BASE, CONTROL, Cluster, javac, need, verdict
from restoring import Provider, back_up, lose_and_restore, operate

regions = [Provider(), Provider(port=BASE + 1)]
c = Cluster("Payouts", javac("Payouts.java"), nodes=1, options=["--app", f"payHost=127.0.0.1:{BASE}"])


def pay():
    need(c.call("seller/ada/payOut", {"ref": "order-17"}, key="once")[0] == 200, "the request failed")
    time.sleep(3)
    return [len(region.ledger) for region in regions]


backup = back_up(c)
need(pay() == [1, 0], "the payout was not made")
said = lose_and_restore(c, backup, "--app", f"payHost=127.0.0.1:{BASE + (0 if CONTROL else 1)}")
said += operate(c, "release-calls")
paid = pay()
verdict(paid == [1, 0] or "host" in said, f"the two regions have paid {paid} times")
