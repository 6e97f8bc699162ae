"""n2 is down while n1 and n3 take deposits. Then n3 dies and n1 comes up without its volume, so `assume-lost n3` loses those
deposits, as documented. Clients go on, and n3 is rebuilt. Later n1's first volume is put back: one node's old disk, from the
earlier history. n1 must rejoin with no operator, and must have the later deposits and none of the lost ones when it leads."""
import os
import time
from harness import Cluster, need, until, verdict
from shoppers import each
from operating import QUICK_JVM, data, describe, empty_disk, errors, run, running

WALLETS = [f"w{i}" for i in range(12)]


def deposit(prefix, rounds):
    for _ in range(rounds):
        answers = each(lambda w: c.call(f"wallet/{prefix}-{w}/deposit", {"amount": 1})[0], WALLETS)
        need(answers == [200] * 12, "a deposit failed")


def total(prefix):
    return sum(c.state(f"wallet/{prefix}-{w}")["balance"] for w in WALLETS)


c = Cluster(jvm=QUICK_JVM)
deposit("first", 1)
c.kill(1)
deposit("doomed", int(os.environ.get("DOOMED", 30)))
time.sleep(3)
c.kill(2)
c.kill(0, int(os.environ.get("SIGNAL", 15)))
os.rename(data(c, 0), c.dir + "/volume")
c.start(0)
c.start(1)
need(running(c), "a node did not start")
run(c, "assume-lost", "n3", "--confirm", "n3")
later = int(os.environ.get("LATER", 10))
deposit("later", later)
if os.environ.get("ALONE"):  # n3 stays away.
    time.sleep(4)
else:
    c.start(2)
    need(until(lambda: os.path.isdir(data(c, 2) + "/set-aside-1"), 40) and c.wait_healthy(), "n3 was not rebuilt")
lost = total("doomed")

c.kill(0)
empty_disk(c, 0)
os.rename(c.dir + "/volume", data(c, 0))
c.start(0)
if not until(lambda: deposit("other", 1) or c.healthy(0, "/health/steady"), 40, 0.5):
    verdict(False, "n1 did not rejoin:\n" + describe(c))
for name in "n2", "n3":
    c.ask("POST", f"/v1/admin/nodes/{name}/lead-nothing")
leads = until(lambda: all(s["leader"] == 0 for s in c.ask("GET", "/v1/admin/node")[1]["shards"]), 30)
got = total("later"), total("doomed")
verdict(
    got == (12 * later, lost),
    f"n1 leads: {leads}; later and lost deposits are {got}, and were {12 * later, lost}; {errors(c)[:2]}",
)
