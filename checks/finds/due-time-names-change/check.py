"""A client subscribes after a backup, and is billed for her first period, by a call whose name is the schedule's due time.
The cluster is restored, and she repeats her request during the recovery, so the schedule is set anew, for other times.
The period must not be charged again."""
from harness import BASE, Cluster, javac, need, until, verdict
from restoring import Provider, back_up, lose_and_restore, operate

provider = Provider()
c = Cluster("Billing", javac("Billing.java"), nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
backup = back_up(c)
need(c.call("account/ada/subscribe", {}, key="once")[0] == 200, "she could not subscribe")
need(until(lambda: provider.keys("period-1"), 20), "she was not billed")

lose_and_restore(c, backup)
operate(c, "release-calls", "--same-course")
need(c.call("account/ada/subscribe", {}, key="once")[0] == 200, "her repeat failed")
need(until(lambda: c.state("account/ada")["periods"] >= 2, 20), "the schedule did not fire")
verdict(len(provider.keys("period-1")) == 1, f"charged under {provider.keys('period-1')}")
