"""Six nodes are two trios, with the archive on. In one trio a clock is 0.7 s fast, a node dies, and that clock is set right.
Later the other live clock goes 0.7 s slow. A client writes to 12 wallets in turn, each write after the last was answered.
A restored second must hold a prefix of those writes. CONTROL=1 leaves the first clock right.
It needs gcc, and `weed` on the PATH."""

import time
from clocks import Clocked, archiving, instant
from harness import CONTROL, javac, need, until, verdict
from operating import kill_all, restore
from seaweed import BUCKET, start_store

start_store()
c = Clocked("Till", javac("../Till.java"), 6, ["--shards", 2, *archiving(BUCKET, "30m")])
c.set_error(3, 0 if CONTROL else 700)
c.start_all()
need(until(lambda: c.restorable() > time.time() - 4, 90), "no archive")


def write_in_turn(seconds):
    end = time.time() + seconds
    while time.time() < end:
        for wallet in range(12):
            c.deposit(f"w{wallet}")


write_in_turn(3)
c.kill(5)
write_in_turn(4)
c.set_error(3, 0)
write_in_turn(5)
c.set_error(4, -700)
write_in_turn(5)
second = instant(time.time())
write_in_turn(5)
print(f"the metric's lag is {time.time() - c.restorable():.0f} s")
kill_all(c)
code, said = restore(c, "--from", *BUCKET, "--at", second, "--nodes", 1)
need(code == 0, said)
print(said.split("It makes")[0].strip())
c.start_all()
counts = [c.state(f"wallet/w{i}")["count"] for i in range(12)]
prefix = counts == sorted(counts, reverse=True) and counts[0] - counts[-1] <= 1
verdict(prefix, f"at {second}, wallets that were paid in turn have {counts} deposits")
