"""One node of a loaded cluster of 0.6.0 has been upgraded when another is lost, and given up. `release-calls --same-course` must
work beside the node that is still old. A backup from
mid-roll must then restore and open. It also fails if the audit of all that clients were told does."""

import time
from harness import Cluster, need, verdict
from operating import QUICK_JVM, await_format, empty_disk, release, run, steady
from restoring import back_up, lose_and_restore
from shoppers import PROVIDER, Market, Payments

payments = Payments()
c = Cluster(options=PROVIDER, jvm=QUICK_JVM, checkout=release("0.6.0"))
await_format(c, 6)
market = Market(c, payments)
market.start(2)
time.sleep(3)
run(c, "upgrade")
c.kill(0, 15)
c.start(0)
need(c.wait_healthy(), "n1 did not come back")
market.stop()
backup, told, answered = back_up(c), dict(market.told), set(market.answered)
c.kill(2)
run(c, "assume-lost", "n3", "--confirm", "n3")
run(c, "release-calls", "--same-course", "--despite-changes")
c.kill(1, 15)
c.start(1)
empty_disk(c, 2)
c.start(2)
need(steady(c, 90), "the nodes did not come back")
wrong = market.audit(60)
lose_and_restore(c, backup, "--memory", "768MiB", "--loops", 1)
market.told, market.answered = told, answered  # The first audit repeated the requests that had no answer.
run(c, "release-calls", "--same-course")
wrong += market.audit(60)
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
