"""A loaded cluster of an earlier release (FROM, 0.3.0 unless set) is backed up with calls in doubt, and goes on for a while.
This release restores the backup, and clients repeat everything during the recovery. An operator resolves each listed call by the
provider's records. No checkout may be charged twice, and the audit must pass."""
import os
import time
from harness import Cluster, need, verdict
from shoppers import PROVIDER, Market, Payments
from operating import QUICK_JVM, errors, kill_all, release, restore, run
from restoring import back_up, stalled_calls

old = release(os.environ.get("FROM", "0.3.0"))
payments = Payments()
c = Cluster(options=PROVIDER, jvm=QUICK_JVM, checkout=old)
market = Market(c, payments)
market.start()
time.sleep(5)
payments.losing = True
time.sleep(1)
market.stop()
backup = back_up(c, checkout=old)
payments.losing = False
need(not market.audit(), "the old cluster failed its audit")
kill_all(c)
charges = len(payments.charges)

rc, said = restore(c, "--from", backup)
need(rc == 0, said)
c.start_all()
print(run(c, "release-calls", "--same-course", "--despite-changes"))
time.sleep(10)
print(len(stalled_calls(c)), run(c, "stalled", "--limit", 5))
wrong = market.audit(30) + errors(c)
verdict(
    not wrong and charges == len(payments.charges),
    f"{len(payments.charges) - charges} new charges, {len(wrong)} faults {wrong[:5]}",
)
