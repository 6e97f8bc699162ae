"""For 30 s, 500 objects a second are given one entry of a collection and deleted. skald_erased_before_seconds must
stay within twice `eraseWithin` of the clock. With CONTROL=1 each is written again, and not deleted."""
import time
from harness import CONTROL, Cluster, Offer, javac, need, until, verdict
from operating import QUICK_JVM


def erased_before():
    lines = c.ask("GET", "/metrics", raw=True)[1].splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith("skald_erased_before_seconds"))


def work(i):
    return all(c.call(f"person/p{i}/{what}", {})[0] == 200 for what in ("note", "note" if CONTROL else "forget"))


c = Cluster("People", javac("People.java"), nodes=1, jvm=QUICK_JVM, options=["--set", "eraseWithin=4s", "--shards", 1])
need(until(erased_before, 20), "no pass has ended")
load, lag = Offer(500, work, 16), 0
for _ in range(30):
    time.sleep(1)
    lag = max(lag, time.time() - erased_before())
done, warnings = sum(ok for _, _, ok in load.stop(False)), c.log(0).count("Erasure is behind")
verdict(lag <= 8, f"over {done} objects the metric fell {lag:.0f} s behind, with eraseWithin at 4 s and {warnings} warnings")
