"""n3 is down while one deposit is confirmed. n1 then starts without its `stores`, and n2 with its disk as it was just before that
deposit. Only n1's log has it, and does not show that it was committed. The wallet must not be served without it. CONTROL=1 leaves
n1 its stores."""

import os
import shutil
import signal
import subprocess
import time
from harness import CONTROL, Cluster, need, until, verdict
from operating import QUICK_JVM, data, empty_disk, kill_all, running, steady
from shoppers import PROVIDER

WALLET = "wallet/w1"


def deposit():
    need(c.call(WALLET + "/deposit", {"amount": 1})[0] == 200, "a deposit failed")


c = Cluster(options=[*PROVIDER, "--set", "eraseWithin=4s"], jvm=QUICK_JVM)
deposit()
need(until(lambda: not os.path.exists(data(c, 0) + "/log/000000000001.log"), 20), "the log was never trimmed")
c.kill(2)
time.sleep(4)
old = c.dir + "/old"
c.procs[1].send_signal(signal.SIGSTOP)
subprocess.run(["cp", "-a", data(c, 1), old], check=True)
c.procs[1].send_signal(signal.SIGCONT)
deposit()
kill_all(c)
if not CONTROL:
    shutil.rmtree(data(c, 0) + "/stores")
empty_disk(c, 1)
os.rename(old, data(c, 1))
for i in range(3):
    c.start(i)
need(running(c), "a node did not start")
steady(c, 20)
status, body = c.ask("GET", "/v1/objects/" + WALLET, seconds=10)
balance = body["state"]["balance"] if status == 200 else None
verdict(balance != 1, f"after two confirmed deposits, the wallet gives {status} with a balance of {balance}")
