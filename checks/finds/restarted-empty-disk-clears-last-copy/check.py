"""Every shard has once been split. n3 is down while deposits are confirmed. n1 then starts without its `log`, and n2 with an
empty disk. While the shards wait, n2 is restarted. They may go on waiting, but must not serve older balances, then or once
n1's log is back. CONTROL=1 does not restart n2. With KEEPS_MAP=1 it is not restarted either, but has lost only its `log`
and `stores`. FROM names a release to run instead."""
import os
import shutil
import time
from harness import CHECKOUT, CONTROL, Cluster, need, until, verdict
from operating import QUICK_JVM, data, empty_disk, kill_all, release, running, steady
from restoring import shards, split
from shoppers import PROVIDER

WALLETS = [f"wallet/w{n}" for n in range(12)]
KEEPS_MAP = os.environ.get("KEEPS_MAP") and not CONTROL


def deposit():
    need(all(c.call(wallet + "/deposit", {"amount": 1})[0] == 200 for wallet in WALLETS), "a deposit failed")


def balances(when):
    answers = [c.once(2, "GET", "/v1/objects/" + wallet, timeout=0.5) for wallet in WALLETS]
    found = [body["state"]["balance"] for status, body in answers if status == 200]
    print(when, found, flush=True)
    return found


checkout = release(os.environ["FROM"]) if os.environ.get("FROM") else CHECKOUT
c = Cluster(options=[*PROVIDER, "--set", "eraseWithin=4s"], jvm=QUICK_JVM, checkout=checkout)
for shard in shards(c):
    split(c, shard)
need(c.wait_healthy(), "the cluster is not steady")
deposit()
time.sleep(5)
need(until(lambda: not os.path.exists(data(c, 0) + "/log/000000000001.log"), 20), "the log was never trimmed")
c.kill(2)
deposit()
kill_all(c)
files, aside = data(c, 0) + "/log", c.dir + "/aside"
os.rename(files, aside)
if KEEPS_MAP:
    shutil.rmtree(data(c, 1) + "/log")
    shutil.rmtree(data(c, 1) + "/stores")
else:
    empty_disk(c, 1)
for i in range(3):
    c.start(i)
need(running(c), "a node did not start")
steady(c, 8)
before = balances("while they wait:")
if not CONTROL and not KEEPS_MAP:
    c.kill(1, 15)
    c.start(1)
    need(running(c), "n2 did not start")
steady(c, 12)
meanwhile = balances("later:")
c.kill(0)
shutil.rmtree(files)
os.rename(aside, files)
c.start(0)
steady(c, 25)
after = balances("with the files back:")
verdict(
    set(before + meanwhile + after) <= {2},
    f"of 12 wallets with two confirmed deposits, {before.count(1)} held one at first, {meanwhile.count(1)} later,"
    f" and {after.count(1)} with the files back",
)
