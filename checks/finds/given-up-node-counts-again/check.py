"""n3 is assumed lost, returns after all, and is rebuilt. From then on it must count again. So when n2 is down while n1 and n3
take deposits, n3 then dies, and n1 loses its disk, the shards must wait for n3, and have every deposit once it is back.
Meanwhile the two that were left must be able to restart without n3."""
import os
import time
from harness import Cluster, need, until, verdict
from operating import QUICK_JVM, data, describe, empty_disk, kill_all, run, running, steady

WALLETS = [f"wallet/w{i}" for i in range(12)]


def deposit(when):
    if not all(c.call(w + "/deposit", {"amount": 1}, seconds=30)[0] == 200 for w in WALLETS):
        verdict(False, f"the cluster does not serve {when}:\n{describe(c)}")


def start(*nodes):
    for i in nodes:
        c.start(i)
    need(running(c), "a node did not start")


c = Cluster(jvm=QUICK_JVM)
deposit("at first")
kill_all(c)
start(0, 1)
print(run(c, "assume-lost", "n3", "--confirm", "n3"))
deposit("after assume-lost")
time.sleep(4)  # Until n3 has been left out.
kill_all(c)
start(0, 1)
deposit("after the two have restarted")
start(2)
if not (until(lambda: os.path.isdir(data(c, 2) + "/set-aside-1"), 30) and steady(c) and len(c.alive()) == 3):
    verdict(False, "n3 did not rejoin:\n" + describe(c))

c.kill(1)
deposit("without n2")
time.sleep(3)
deposit("without n2")
kill_all(c)
empty_disk(c, 0)
start(0, 1)
time.sleep(8)
early = [c.once(1, "GET", "/v1/objects/" + w, timeout=1) for w in WALLETS]
stale = [body for status, body in early if status == 200 and body["state"]["balance"] != 5]
start(2)
well = steady(c)
states = [c.state(w) for w in WALLETS]
verdict(
    well and not stale and all(s["balance"] == 5 for s in states),
    f"steady: {well}; stale: {stale}; at the end: {states[:3]}",
)
