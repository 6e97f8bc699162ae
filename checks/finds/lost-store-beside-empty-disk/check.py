"""n3 is down while deposits are confirmed. n1 then starts without its `stores`, and n2 with an empty disk. n1's log still shows
that more was committed than its peers have. The shards may wait, but must not serve older balances. Once the stores are back,
every deposit must be there. CONTROL=1 leaves n1 its stores."""
import os
import shutil
from harness import CONTROL, Cluster, need, until, verdict
from operating import QUICK_JVM, data, empty_disk, kill_all, running, steady
from shoppers import PROVIDER

WALLETS = [f"wallet/w{n}" for n in range(12)]


def deposit():
    need(all(c.call(wallet + "/deposit", {"amount": 1})[0] == 200 for wallet in WALLETS), "a deposit failed")


def balances():
    answers = [c.once(2, "GET", "/v1/objects/" + wallet, timeout=1) for wallet in WALLETS]
    return [body["state"]["balance"] for status, body in answers if status == 200]


c = Cluster(options=[*PROVIDER, "--set", "eraseWithin=4s"], jvm=QUICK_JVM)
deposit()
need(until(lambda: not os.path.exists(data(c, 0) + "/log/000000000001.log"), 20), "the log was never trimmed")
c.kill(2)
deposit()
kill_all(c)
stores, aside = data(c, 0) + "/stores", c.dir + "/stores"
if not CONTROL:
    os.rename(stores, aside)
empty_disk(c, 1)
for i in range(3):
    c.start(i)
need(running(c), "a node did not start")
steady(c, 20)
meanwhile = balances()
if not CONTROL:
    c.kill(0)
    shutil.rmtree(stores)
    os.rename(aside, stores)
    c.start(0)
    steady(c, 20)
after = balances()
verdict(
    1 not in meanwhile + after,
    f"of 12 wallets with two confirmed deposits, {meanwhile.count(1)} held one; with the stores back, {after.count(1)} did",
)
