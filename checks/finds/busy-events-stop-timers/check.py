"""A job keeps a fixed number of quick events passing between objects for 50 s. Meanwhile other objects set 30 reminders,
and 30 sagas hold stock and wait, all due in 2 s. The manual says that no kind of work is starved. It fails if any of
them is over 20 s late. CONTROL=1 runs no job."""
import os
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

RUNNERS, NAMES = int(os.environ.get("RUNNERS", 9000)), [f"d{i}" for i in range(30)]
c = Cluster("Relay", javac("Relay.java"), jvm=QUICK_JVM)
job = {"first": 0, "runners": 0 if CONTROL else RUNNERS, "until": int(time.time() + 50) * 1000}
need(c.call("desk/boss/launch", job)[0] == 200, "the job was refused")
time.sleep(3)
for name in NAMES:
    need(c.call(f"desk/{name}/remind", {})[0] == 200, "a reminder was refused")
    need("step" in c.saga("booking/" + name, {}), "a booking was refused")
due = time.time() + 2


def left():
    states = [c.state("desk/" + name) for name in NAMES]
    return sum(1 - each["rang"] for each in states), sum(each["held"] for each in states)


until(lambda: left() == (0, 0), 22, 0.5)
reminders, holds = left()
until(lambda: left() == (0, 0), 60, 0.5)
verdict(
    not reminders and not holds,
    f"{reminders} reminders and {holds} holds were over 20 s late; the last came {time.time() - due:.0f} s late,"
    f" {time.time() - job['until'] / 1000:+.0f} s from the job's end; {c.state('desk/r0')['hops']} thousand events",
)
