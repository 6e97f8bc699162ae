"""Six nodes in three zones run mixed work. One leads nothing. An upgrade (or COMMAND=restart) is killed while its second
wave is down, another node dies, and it is resumed. Its shards may wait for the dead node. It fails if
--resume leaves that wave stopped, if it can't finish once the dead node is back,
or if any acknowledged work is lost, repeated or half done."""
import atexit
import contextlib
import os
import pathlib
import signal
import subprocess
import time
from harness import CHECKOUT, PROCS, need, skald, until, verdict
from operating import run
from works import Works, classes, cluster

COMMAND = os.environ.get("COMMAND", "upgrade")
c = cluster("--zones", "a,b,c", "--shards", 6, "--set", "rebuildAfter=10m", nodes=6, start=False)
c.alive = lambda: list(range(6))
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
need(c.wait_healthy(), "the cluster is not steady")
run(c, "lead-nothing", "n1")


def pid(i):
    with contextlib.suppress(OSError):
        return int(pathlib.Path(c.dir, f"run/n{i + 1}.pid").read_text().split()[0])


def down():
    return [i for i in range(6) if not c.healthy(i, "/health/alive")]


before = [pid(i) for i in range(6)]
need(all(before), "the nodes' process ids were not found")
works = Works(c)
works.start(3)
code = ["--classpath", classes()] if COMMAND == "upgrade" else []
roll = subprocess.Popen([CHECKOUT + "/bin/skald", COMMAND, "--dir", c.dir, "--wave", "3", *code])
PROCS.append(roll)
need(until(lambda: len(down()) > 1, 120, 0.05), "no wave had two nodes")
roll.kill()
time.sleep(3)
victim = 5
print("down after the interruption:", down(), flush=True)
os.kill(pid(victim), signal.SIGKILL)
rc, said = skald(COMMAND, "--resume", "--wave", 3, "--timeout", 25, "--dir", c.dir)
print(said[:600], flush=True)
need(rc, "the roll did not have to wait for the dead node")
if not until(lambda: down() == [victim], 20):
    verdict(False, f"--resume left {down()} down")
run(c, "up")
rc, said = skald(COMMAND, "--resume", "--wave", 3, "--dir", c.dir)
print(said, flush=True)
if rc or any(pid(i) == before[i] for i in range(6)):
    verdict(False, "with every node back, --resume did not restart the rest")
works.stop()
works.audit()
