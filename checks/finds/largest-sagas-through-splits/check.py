"""Sagas at the limits (5,000 pieces, 100 calls, results of 64 KiB, an input of nearly 1 MiB, an id of 500 bytes)
complete, fail and are cancelled while shards split and all nodes are killed. It fails if one is lost or half done."""
import itertools
import threading
import time
from works import Works, cluster, job, pad, restart, split_any

SHAPES = {
    "wide": {"width": 4898, "charges": 100},
    "verbose": {"width": 100, "resultSize": 65_400},
    "heavy": {"pad": pad(1_040_000)},
    "\u00e9" * 245: {"width": 1500},
}
ENDS = {"done": ({}, None), "fail": ({"fails": True}, None), "stop": ({"waits": True}, "cancel")}

c = cluster()
works = Works(c)
feed = works.feed()
works.start(2)
clients = [
    threading.Thread(target=works.begin, args=(job(name + end, **shape, **fate), "job", None, steer))
    for (name, shape), (end, (fate, steer)) in itertools.product(SHAPES.items(), ENDS.items())
]
for number, client in enumerate(clients):
    client.start()
    time.sleep(0.4)
    if number % 3 == 0:
        split_any(c)
    if number % 3 == 1:
        restart(c, 0, 1, 2)
        c.wait_healthy(30)
for client in clients:
    client.join()
works.stop()
works.audit(feed=feed)
