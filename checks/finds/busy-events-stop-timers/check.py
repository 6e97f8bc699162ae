"""9,000 quick events pass between objects for 50 s. Just before, other objects set 30 reminders, and 30 sagas hold stock
and wait, all due in 5 s. The manual says that no kind of work is starved. It fails if any of them is over 20 s late.
It is a race, since the events may be demoted first. CONTROL=1 sends none."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

NAMES = [f"d{i}" for i in range(30)]
c = Cluster("Relay", javac("../Relay.java"), jvm=QUICK_JVM)
for name in NAMES:
    need(c.call(f"desk/{name}/remind", {})[0] == 200, "a reminder was refused")
    need("step" in c.saga("booking/" + name, {}), "a booking was refused")
due = time.time() + 5
job = {"runners": 0 if CONTROL else 9000, "until": int(time.time() + 50) * 1000}
need(c.call("desk/boss/launch", job)[0] == 200, "the events were refused")
until(lambda: all(c.state("desk/" + name) == {"hops": 0, "rang": 1, "held": 0} for name in NAMES), 60, 0.5)
late = time.time() - due
verdict(late < 20, f"the last reminder or release of stock was {late:.0f} s late")
