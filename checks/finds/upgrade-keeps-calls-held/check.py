"""A cluster of an earlier release (FROM, 0.3.0 unless set) is restored by that release, and takes checkouts while its calls are held. It is
then upgraded. No call may go before `release-calls`, no saga may time out meanwhile, and after the recovery the audit must pass.
UNSTARTED=1 upgrades the restored cluster before it has ever run."""

import os
import time
from harness import BASE, TMP, Cluster, verdict
from shoppers import PROVIDER, Market, Payments
from operating import QUICK_JVM, errors, kill_all, release, run
from restoring import back_up, stalled_calls

old = release(os.environ.get("FROM", "0.3.0"))
payments = Payments()
c = Cluster(options=PROVIDER, jvm=QUICK_JVM, checkout=old)
market = Market(c, payments)
payments.losing = True
for _ in range(30):
    market.request()
backup = back_up(c, checkout=old)
kill_all(c)
payments.losing = False
c.dir, c.procs = TMP + "/restored", {}
run(c, "restore", "--from", backup, "--port", BASE, checkout=old)
requests = payments.requests
if not os.environ.get("UNSTARTED"):
    c.start_all()
    for _ in range(20):
        market.request()
    time.sleep(2)
    kill_all(c)
run(c, "upgrade")
c.start_all()
undone = len(c.ask("GET", "/v1/sagas/checkout?status=compensated")[1]["sagas"])
time.sleep(5)
if payments.requests != requests or undone:
    verdict(False, f"{payments.requests - requests} calls were made while calls were held, and {undone} sagas undone")
print(run(c, "release-calls", "--same-course", "--despite-changes"))
time.sleep(10)
print(run(c, "end-recovery"))
print(len(stalled_calls(c)), run(c, "stalled", "--limit", 3))
wrong = market.audit(30) + errors(c)
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
