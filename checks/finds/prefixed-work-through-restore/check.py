"""Every type is placed by prefix. Work of every kind runs through splits and a kill, is backed up, restored and split
again. It fails if any work that was acknowledged before the backup is lost, repeated, half done or not listed."""
import itertools
import pathlib
import time
from harness import BASE, HERE, TMP, Cluster, javac
from operating import QUICK_JVM
from restoring import back_up, lose_and_restore, operate
from works import BOXES, Works, restart, split_any

source = pathlib.Path(TMP, "Works.java")
placed = '.saga(JOB).placeByPrefix("box").placeByPrefix("job").placeByPrefix("rush")'
source.write_text(pathlib.Path(HERE, "../Works.java").read_text().replace(".saga(JOB)", placed))
BOXES[:] = [f"w{i % 7}:b{i}" for i in range(18)] + ["w1", "w2", "w3:", ":", ":x", "w4:a:b"]
c = Cluster("Works", javac(source), options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
works = Works(c)
works.ids = map(lambda i: f"{i % 9}:{i}", itertools.count())
works.start(8)
for victim in range(3):
    time.sleep(4)
    split_any(c)
    if victim == 1:
        restart(c, victim)
c.wait_healthy()
began = time.time()
backup = back_up(c)
works.stop()
works.forget_since(began)
lose_and_restore(c, backup, "--memory", "768MiB", "--loops", 1)
split_any(c)
operate(c, "release-calls", "--same-course")
works.audit(restored=True)
