"""Tidewell runs under `skald up` on 0.6.0, with shoppers and a provider that loses its answers for a while. This release's
`skald upgrade` rolls it. It fails if the command does, if the format stays, or if the audit of all that clients were told does.
"""

import atexit
import threading
import time
from harness import Cluster, need, skald, verdict
from operating import await_format, release, run
from shoppers import PROVIDER, Market, Payments

old, payments = release("0.6.0"), Payments()
c = Cluster(options=PROVIDER, start=False, checkout=old)
c.alive = lambda: [0, 1, 2]
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up", checkout=old)
need(c.wait_healthy(), "the old release is not steady")
await_format(c, 6)
market = Market(c, payments)
market.start()
time.sleep(5)

payments.losing = True
threading.Timer(25, setattr, (payments, "losing", False)).start()
code, said = skald("upgrade", "--dir", c.dir)
if code:
    verdict(False, f"the upgrade exited with {code}: {said[-500:]}")
await_format(c, 7)
time.sleep(5)
market.stop()
wrong = market.audit(120)
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
