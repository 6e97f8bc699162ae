"""Schedules repeat twice a second while all nodes, and then two, are down for 15 s. It fails if an occurrence fires
early, twice or out of phase, or if any is missing."""
import itertools
import time
from harness import Cluster, javac, need, verdict
from operating import QUICK_JVM
from works import restart

METERS = [f"meter/m{i}" for i in range(20)]
c = Cluster("Meters", javac("Meters.java"), jvm=QUICK_JVM)
for meter in METERS:
    need(c.call(meter + "/start", {})[0] == 200, "a schedule was not set")
outages, calms, wrong = [], [], []
time.sleep(2)
for nodes in [0, 1, 2], [1, 2]:
    outages.append((time.time() + 2, time.time() + 13))
    restart(c, *nodes, down=15)
    need(c.wait_healthy(), "the cluster did not recover")
    calms.append((time.time() + 2, time.time() + 7))
    time.sleep(12)
for meter in METERS:
    firings = c.state(meter)["firings"]
    dues = [firing["due"] for firing in firings]
    wrong += [f"{meter} fired early: {firing}" for firing in firings if firing["at"] < firing["due"]]
    wrong += [f"{meter} fired {b} after {a}" for a, b in itertools.pairwise(dues) if b - a != 500]
    for what, periods, allowed in ("an outage", outages, range(21, 24)), ("a calm", calms, range(9, 12)):
        for began, ended in periods:
            if (count := sum(began < due / 1000 < ended for due in dues)) not in allowed:
                wrong.append(f"{meter} fired {count} occurrences of {what}")
verdict(not wrong, f"{len(METERS)} schedules: {len(wrong)} faults {wrong[:5]}")
