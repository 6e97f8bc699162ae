"""Under load, n2 is down for a while. Then n3 dies and n1 loses its disk, so that `assume-lost n3` takes some of a
four-node cluster's shards back in time. After the recovery, shoppers use new items and wallets while n3 returns, a node is
added and shards split. THEN=copy or THEN=backup restores the cluster after that, and shops again.
The audit of all that they were told after the recovery must pass."""
import os
import time
from harness import Cluster, need, verdict
from shoppers import PROVIDER, Market, Payments
from operating import (
    QUICK_JVM,
    add_nodes,
    copy_of,
    describe,
    empty_disk,
    errors,
    kill_all,
    restore,
    run,
    running,
    settled,
    steady,
)
from restoring import back_up


def shop(name, meanwhile):
    run(c, "release-calls", "--same-course")
    run(c, "end-recovery", "--all")
    market = Market(c, payments, name)
    market.start()
    meanwhile()
    market.stop()
    if not (steady(c) and settled(c, 30)):
        verdict(False, "the cluster did not settle:\n" + describe(c))
    wrong = market.audit(45) + errors(c)
    if wrong:
        verdict(False, f"{len(wrong)} faults {wrong[:5]}\n{describe(c)}")


def return_and_grow():
    time.sleep(3)
    c.start(2)
    add_nodes(c, 1)
    steady(c)
    settled(c, 30)


payments = Payments()
c = Cluster(nodes=4, options=[*PROVIDER, "--shards", 8], jvm=QUICK_JVM)
doomed = Market(c, payments, "doomed-")
doomed.start()
time.sleep(4)
c.kill(1)
time.sleep(7)
c.kill(2)
c.kill(0)
doomed.stop()
empty_disk(c, 0)
c.start(0)
c.start(1)
need(running(c), "a node did not start")
print(run(c, "assume-lost", "n3", "--confirm", "n3"))
if not steady(c):
    verdict(False, "the shards did not go on:\n" + describe(c))
shop("later-", return_and_grow)
if os.environ.get("THEN"):
    backup = back_up(c)
    kill_all(c)
    source = ["--from", backup] if os.environ["THEN"] == "backup" else ["--from-copy", copy_of(c)]
    rc, said = restore(c, *source, "--nodes", 3)
    need(rc == 0, said)
    c.start_all()
    shop("restored-", lambda: time.sleep(5))
verdict(True, "all later work is exact")
