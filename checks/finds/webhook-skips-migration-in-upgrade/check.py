"""A provider posts payments of 100 euros to any node, while skald upgrade deploys a build that migrates the webhook's message from euros to cents.
Fails unless each payment that got 200 has put 10,000 cents in its wallet. The upgrade may be refused. CONTROL=1 pays only before and after it.
"""

import time
from collections import Counter

from harness import CONTROL, Cluster, Offer, build, need, skald, verdict
from hooks import pay


def pay_next(unused):
    order = f"o{time.monotonic_ns()}"
    if pay(cluster, order, time.time()) == 200:
        paid.append(order)


paid, new = [], build("TopUps.java", 2)
cluster = Cluster("TopUps", build("TopUps.java", 1), start=False)
cluster.alive = lambda: [0, 1, 2]  # The harness did not start these nodes.
try:
    need(skald("up", "--dir", cluster.dir)[0] == 0, "the cluster did not start")
    list(map(pay_next, range(30)))
    provider = Offer(30, (lambda unused: None) if CONTROL else pay_next)
    code, said = skald("upgrade", "--dir", cluster.dir, "--classpath", new)
    provider.stop()
    need(code == 0 or "deposit" in said.lower(), said)
    list(map(pay_next, range(30)))
    wallets = Counter(cluster.state("wallet/" + order)["cents"] for order in paid)
finally:
    skald("down", "--dir", cluster.dir)
verdict(set(wallets) == {10_000}, f"of {len(paid)} payments of 10000 cents, so many gave each sum: {dict(wallets)}")
