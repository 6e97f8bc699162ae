"""A single node's clock is two minutes fast, and is set right. The node then takes deposits for 20 s, and loses its disk.
The restore may lack about 3 s of them, or else the metric must have shown that the archive was behind.
CONTROL=1 leaves the clock right throughout. It needs gcc, and `weed` on the PATH."""

import time
from clocks import Clocked, archiving
from harness import CONTROL, javac, need, until, verdict
from operating import kill_all, restore
from seaweed import BUCKET, start_store

start_store()
c = Clocked("Till", javac("../Till.java"), 1, archiving(BUCKET, "30m"))
c.set_error(0, 0 if CONTROL else 120_000)
c.start_all()
need(until(lambda: c.restorable() > time.time() - 4, 90), "no archive")
time.sleep(3)
c.set_error(0, 0)
answered, end = [], time.time() + 20
while time.time() < end:
    answered.append(c.deposit("w"))
    time.sleep(0.1)
lag = time.time() - c.restorable()
kill_all(c)
code, said = restore(c, "--from", *BUCKET, "--nodes", 1)
need(code == 0, said)
print(said.split("It makes")[0].strip())
c.start_all()
due, held = sum(at < end - max(lag, 4) for at in answered), c.state("wallet/w")["count"]
verdict(held >= due, f"the restore holds {held} of {len(answered)} deposits, and the metric's lag was {lag:.0f} s")
