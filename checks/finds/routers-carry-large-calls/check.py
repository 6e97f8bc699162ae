"""Calls without keys, of up to 900 KB, enter at the routers of six hosts. A host is paused, then a router, a router is
killed, and then the other too. No call may count twice or be lost once answered, no node may exit or run out of memory,
and small calls must be served after each fault."""
import collections
import random
import signal
import time

from harness import Cluster, Offer, javac, need, until, verdict

HOSTS, ROUTERS, KEYS = 6, (6, 7), 60

cluster = Cluster("Tallies", javac("Tallies.java"), nodes=HOSTS, options=["--routers", 2, "--shards", 6], start=False)
cluster.n += len(ROUTERS)
cluster.host.update({router: "127.0.0.1" for router in ROUTERS})
cluster.start_all()
entrances = list(ROUTERS)


def call(name, size):
    key = random.randrange(KEYS)
    body, path = {"id": name, "padding": "x" * size}, f"t{key}/note"
    if random.random() < 0.5:
        body, path = {**body, "to": f"t{key}"}, f"t{random.randrange(KEYS)}/pass"
    return key, cluster.once(random.choice(entrances), "POST", "/v1/objects/tally/" + path, body, timeout=20)[0]


def serves(phase):
    """Whether a small call gets through for every key."""
    nodes = [node for node in entrances if node in cluster.alive()]
    return all(
        until(lambda: cluster.once(random.choice(nodes), "GET", f"/v1/objects/tally/t{key}")[0] == 200, 20)
        for key in range(KEYS)
    ) or verdict(False, f"some objects could not be read {phase}")


def pause(node, seconds, phase):
    cluster.procs[node].send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    cluster.procs[node].send_signal(signal.SIGCONT)
    serves(phase)


small = Offer(60, lambda i: call(f"s{i}", 10), threads=150)
large = Offer(20, lambda i: call(f"l{i}", random.choice([60_000, 300_000, 900_000])), threads=150)
time.sleep(5)
pause(4, 10, "after a host's pause")
pause(ROUTERS[0], 6, "after a router's pause")
peaks = [cluster.rss(router) for router in ROUTERS]
cluster.kill(ROUTERS[1])
time.sleep(3)
serves("after a router's death")
cluster.kill(ROUTERS[0])
entrances[:] = range(HOSTS)
serves("with no router")
for router in ROUTERS:
    cluster.start(router)
need(until(lambda: all(cluster.healthy(router) for router in ROUTERS), 120), "the routers did not come back")
entrances[:] = ROUTERS
time.sleep(3)
serves("once the routers were back")
results = [result for _, _, result in small.stop() + large.stop()]

statuses = collections.Counter(status for _, status in results)
need(set(statuses) <= {0, 200, 429, 503}, f"unexpected statuses: {statuses}")
least = collections.Counter(key for key, status in results if status == 200)
most = collections.Counter(key for key, status in results if status != 429)


def wrong():
    states = {key: cluster.state(f"tally/t{key}") for key in range(KEYS)}
    return {k: s for k, s in states.items() if s["repeats"] or not least[k] <= s["calls"] <= most[k]}


until(lambda: not wrong(), 30)
exited = [node + 1 for node in range(cluster.n) if node not in cluster.alive()]
full = [node + 1 for node in range(cluster.n) if "OutOfMemory" in cluster.log(node)]
bad = wrong()
verdict(
    not (bad or exited or full),
    f"wrong counts {bad}, exited {exited}, out of memory {full}; statuses {dict(statuses)}; routers held {peaks} MiB",
)
