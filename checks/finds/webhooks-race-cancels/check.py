"""Each sale gets three copies of its payment's webhook and a cancel, all at once, while nodes are killed. Fails unless each
payment either completes its sale or is in the wallet once, and every copy gets 200."""
from concurrent.futures import ThreadPoolExecutor

import random
import time

from harness import Offer, need, verdict
from hooks import pay, start

cluster = start()


def sell(n):
    order, created = f"o{n}", time.time()
    cluster.saga("sale/" + order, "lamp")
    cluster.ask("POST", f"/v1/sagas/sale/{order}/signals/approved", "yes")
    with ThreadPoolExecutor(3) as pool:
        copies = [pool.submit(pay, cluster, order, created) for _ in range(3)]
        time.sleep(random.random() / 200)
        cluster.ask("POST", f"/v1/sagas/sale/{order}/cancel")
    return order, {copy.result() for copy in copies}


load = Offer(30, sell, threads=100)
for node in range(3):
    time.sleep(4)
    cluster.kill(node)
    cluster.start(node)
    need(cluster.wait_healthy(), "a node did not come back")
ends = [
    (cluster.saga("sale/" + order)["status"], cluster.state("wallet/" + order)["balance"], *statuses)
    for _, _, (order, statuses) in load.stop()
]
right = {("completed", 0, 200), ("compensated", 100, 200)}
verdict(ends and set(ends) <= right, str({end: ends.count(end) for end in set(ends)}))
