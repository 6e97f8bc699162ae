"""With a replica down, another's clock goes 0.5 s wrong, so the restorable time moves only with backups. A restore `--at`
the second that `skald_archive_restorable_seconds` then gives must hold the writes that were answered before it.
CONTROL=1 leaves the clock right. It needs gcc, and `weed` on the PATH."""

import time
from clocks import Clocked, archiving, instant
from harness import CONTROL, javac, need, until, verdict
from operating import kill_all, restore
from seaweed import BUCKET, start_store

start_store()
c = Clocked("Till", javac("../Till.java"), 3, archiving(BUCKET, "25s"))
c.start_all()
need(until(lambda: c.restorable() > time.time() - 4, 90), "no archive")
c.kill(2)
answered = [c.deposit("w")]
time.sleep(4)
c.set_error(1, 0 if CONTROL else -500)
doubted_from = time.time()
while c.gauge("skald_backup_last_seconds") < doubted_from + 8:
    need(time.time() < doubted_from + 90, "no backup was taken")
    answered.append(c.deposit("w"))
    time.sleep(0.1)
time.sleep(3)
stated = c.restorable()
kill_all(c)
code, said = restore(c, "--from", *BUCKET, "--at", instant(stated), "--nodes", 1)
print(said.split("It makes")[0].strip())
if code:
    verdict(False, f"the metric gives {instant(stated)}, but: {said}")
c.set_error(0, 0)
c.start_all()
due, held = sum(at < stated - 1 for at in answered), c.state("wallet/w")["count"]
verdict(held >= due, f"the metric gives {instant(stated)}, and a restore to it holds {held} of {due} earlier deposits")
