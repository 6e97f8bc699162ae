"""A service is down while clients start sagas of 28 KB, whose inputs and calls must soon spill. All nodes are then
killed, and the service returns. Memory is bounded by configuration, so it fails if a node exits, or if a saga that was
acknowledged does not end as it should. Refusals are fine."""
import threading
import time
from works import Works, cluster, job, pad, restart

c = cluster("--shards", 24)
works = Works(c)
works.bank_is_down = True
works.start(0)


def begin_sagas():
    while time.time() < end and len(works.jobs) < 5000:
        works.begin(job(f"w{next(works.ids)}", 1, pad=pad(28_000), resultSize=2000))


end = time.time() + 30
clients = [threading.Thread(target=begin_sagas) for _ in range(100)]
for client in clients:
    client.start()
for client in clients:
    client.join(max(0, end + 5 - time.time()))
works.stop()
works.wrong += [f"n{i + 1} exited under the load" for i in range(3) if i not in c.alive()]
restart(c, 0, 1, 2)
works.bank_is_down = False
works.audit(seconds=90)
