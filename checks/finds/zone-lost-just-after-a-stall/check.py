"""Six nodes in three zones take checkouts. One stalls until the directory's shard has left it out, another zone is lost, and the first
node wakes. Its shards may then wait for the lost zone. Fails if `status` does not say why, if `assume-lost` and
`rebuild` do not bring every shard back, or if the audit fails once the lost zone has returned."""
import signal
import time

from harness import Cluster, need, skald, until, verdict
from operating import QUICK_JVM, describe, run, settled
from shoppers import PROVIDER, Market, Payments

payments = Payments()
c = Cluster(nodes=6, options=[*PROVIDER, "--zones", "a,b,c", "--shards", 6], jvm=QUICK_JVM)
market = Market(c, payments)
market.start(pause=0.2)
time.sleep(3)
c.procs[0].send_signal(signal.SIGSTOP)
need(until(lambda: "Shard 0: n1 is silent" in c.log(1) + c.log(2), 20), "n1 was not left out")
time.sleep(0.5)
c.kill(1)
c.kill(4)
c.procs[0].send_signal(signal.SIGCONT)
time.sleep(8)
market.stop()

rc, said = skald("rebuild", "--timeout", 5, "--dir", c.dir)
status = skald("status", "--dir", c.dir)[1]
print(said, status, sep="\n", flush=True)
wrong = []
if rc:
    if "left out" not in status:
        wrong.append("status does not say why shards wait")
    if skald("assume-lost", "n2", "--confirm", "n2", "--dir", c.dir)[0] == 0:
        wrong.append("assume-lost passed over a silent node")
    print(run(c, "assume-lost", "n2,n5", "--confirm", "n2,n5"), flush=True)
    run(c, "release-calls", "--same-course")
    run(c, "rebuild", "--timeout", 30)
if not settled(c):
    verdict(False, "the copies were not rebuilt:\n" + describe(c))
c.start(1)
c.start(4)
if not c.wait_healthy(60):
    verdict(False, "the zone did not come back:\n" + describe(c))
wrong += market.audit()
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
