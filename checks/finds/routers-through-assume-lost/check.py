"""Among six hosts and three routers, n2 misses some deposits, n3 dies and n1 loses its disk. One router is dead too, and
so hears nothing of `assume-lost`. Every wallet must then serve through the others. The dead router and n3 must rejoin with
no operator, and no deposit that was made afterwards may be lost or count twice."""

import os
import time
from harness import Cluster, need, skald, until, verdict
from operating import QUICK_JVM, describe, empty_disk, errors, run, running
from shoppers import each

WALLETS = [f"w{i}" for i in range(24)]
ROUTERS = DEAD, *LIVE = 6, 7, 8

c = Cluster(nodes=6, options=["--routers", 3, "--shards", 6], jvm=QUICK_JVM, start=False)
c.n += len(ROUTERS)
c.host.update({router: "127.0.0.1" for router in ROUTERS})
c.start_all()


def deposit(prefix, router):
    def one(wallet):
        path, key = f"/v1/objects/wallet/{prefix}-{wallet}/deposit", {"Idempotency-Key": os.urandom(9).hex()}
        return until(lambda: c.once(router, "POST", path, {"amount": 1}, key)[0] == 200, 40)

    if not all(each(one, WALLETS)):
        verdict(False, f"a deposit through n{router + 1} failed: {describe(c)}")


deposit("first", DEAD)
c.kill(1)
deposit("doomed", DEAD)
time.sleep(3)
for node in (2, 0, DEAD):
    c.kill(node)
empty_disk(c, 0)
c.start(0)
c.start(1)
need(running(c), "a node did not start")
rc, said = skald("assume-lost", "n3", "--confirm", "n3", "--dir", c.dir)
need(rc != 0 and "n7" in said, "the dead router was not asked for: " + said)
run(c, "assume-lost", "n3,n7", "--confirm", "n3,n7")
for router in LIVE:
    deposit("later", router)

c.start(2)
c.start(DEAD)
if not c.wait_healthy(90):
    verdict(False, "a node did not rejoin:\n" + describe(c))
for router in LIVE:
    c.kill(router)
deposit("later", DEAD)
balances = {c.state(f"wallet/later-{wallet}")["balance"] for wallet in WALLETS}
verdict(balances == {3}, f"later balances {balances}; {errors(c)[:2]}")
