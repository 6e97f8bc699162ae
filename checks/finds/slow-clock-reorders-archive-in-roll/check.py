"""Six nodes of 0.6.0 are two trios, with the archive on, and n5's clock is 0.18 s slow. The roll to this build has passed
n4 and n5, and has stopped n6. A client writes to 12 wallets in turn, each write after the last was answered. A restored
second must hold a prefix of those writes. CONTROL=1 restarts n4 and n5 on 0.6.0. It needs gcc, and `weed` on the PATH."""

import os
import signal
import time
from clocks import Clocked, archiving, instant
from harness import CHECKOUT, CONTROL, need, until, verdict
from operating import kill_all, release, restore
from restoring import compiled_for
from seaweed import BUCKET, start_store

old = os.environ.get("OLD") or release("0.6.0")
old_classes, new_classes = (compiled_for(each, "../Till.java", 1) for each in (old, CHECKOUT))
start_store()
c = Clocked("Till", old_classes, 6, ["--shards", 2, *archiving(BUCKET, "30m")], checkout=old)
c.set_error(4, -180)
c.start_all()
need(until(lambda: c.gauge("skald_backup_last_seconds"), 90), "no backup")


def write_in_turn(seconds):
    end = time.time() + seconds
    while time.time() < end:
        for wallet in range(12):
            c.deposit(f"w{wallet}")


for node in (3, 4):
    c.kill(node, signal.SIGTERM)
    c.start(node, None if CONTROL else new_classes)
    need(c.wait_healthy(120), "a node did not come back")
c.kill(5, signal.SIGTERM)
write_in_turn(8)
second = instant(time.time())
write_in_turn(4)
kill_all(c)
code, said = restore(c, "--from", *BUCKET, "--at", second, "--nodes", 1, "--classpath", new_classes)
need(code == 0, said)
print(said.split("It makes")[0].strip())
c.start_all()
counts = [c.state(f"wallet/w{i}")["count"] for i in range(12)]
prefix = counts == sorted(counts, reverse=True) and counts[0] - counts[-1] <= 1
verdict(prefix, f"at {second}, wallets that were paid in turn have {counts} deposits")
