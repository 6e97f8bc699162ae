"""n3 of a loaded cluster is only paused when an operator gives it up, twice. It wakes with its clients still connected, and is killed as it sets its data aside.
It must rejoin with no operator. No shard had waited, so the audit of all that clients were told must pass."""
import signal
import time
from harness import Cluster, until, verdict
from operating import QUICK_JVM, describe, errors, run
from shoppers import PROVIDER, Market, Payments

payments = Payments()
c = Cluster(options=PROVIDER, jvm=QUICK_JVM)
market = Market(c, payments)
market.start()
for turn in range(3):
    time.sleep(3)
    c.procs[2].send_signal(signal.SIGSTOP)
    time.sleep(3)
    run(c, "assume-lost", "n3", "--confirm", "n3")
    if turn == 0:
        run(c, "assume-lost", "n3", "--confirm", "n3")
    c.procs[2].send_signal(signal.SIGCONT)
    until(lambda: c.log(2).count("sets its data aside") > turn, 20, 0.001)
    if turn:
        time.sleep(0.02 * (turn - 1))
        c.kill(2)
        c.start(2)
    if not (until(lambda: c.log(2).count("earlier data is in") > turn, 30) and c.wait_healthy(45)):
        verdict(False, "n3 did not rejoin:\n" + describe(c))
market.stop()
print(run(c, "status"))
run(c, "release-calls", "--same-course")
wrong = market.audit() + errors(c)
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
