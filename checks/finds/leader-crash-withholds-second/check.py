"""Three nodes with right clocks and the archive on take deposits. One that leads a shard is killed just before a whole second,
and the others go on. `restore --at` must give each of the next three seconds, and not an earlier one.
CONTROL=1 kills it in the middle of a second. It needs gcc, and `weed` on the PATH."""

import re
import time
from clocks import archiving, instant
from harness import CONTROL, Cluster, Offer, javac, need, until, verdict
from operating import QUICK_JVM, kill_all, restore
from seaweed import BUCKET, start_store


def restorable():
    return c.ask("GET", "/v1/admin/node")[1]["restorable"] / 1000


start_store()
c = Cluster("Till", javac("../Till.java"), options=archiving(BUCKET, "30m"), jvm=QUICK_JVM)
need(until(lambda: restorable() > time.time() - 4, 90), "no archive")
load = Offer(60, lambda i: c.call(f"wallet/w{i % 30}/deposit", {"amount": 1}), 20)
time.sleep(10)
second = int(time.time()) + 2
time.sleep(second - (0.6 if CONTROL else 0.06) - time.time())
c.kill(1)
need(until(lambda: restorable() > second + 5, 60), "the archive did not go on")
load.stop(wait=False)
kill_all(c)
withheld = []
for at in map(instant, range(second, second + 3)):
    code, said = restore(c, "--from", *BUCKET, "--at", at, "--nodes", 1)
    need(code == 0, said)
    withheld += [f"{at}: {words}" for words in re.findall(r"the restore stops at .*", said)]
verdict(not withheld, f"{len(withheld)} of 3 seconds after a plain crash can't be restored. {withheld[:1]}")
