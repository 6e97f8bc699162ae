"""One object mails 300,000 events that take half a millisecond each. Meanwhile other objects set 30 reminders, and 30
sagas hold stock and wait, all due in 2 s. The manual says that no kind of work is starved. It fails if any of them is
over 20 s late. With RELAY=1, 9,000 quick events pass between objects for 50 s instead. CONTROL=1 runs no job."""
import os
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

NAMES = [f"d{i}" for i in range(30)]
c = Cluster("Relay", javac("Relay.java"), jvm=QUICK_JVM)
if os.environ.get("RELAY"):
    need(c.call("desk/boss/launch", {"runners": 9000, "until": int(time.time() + 50) * 1000})[0] == 200, "no relay")
elif not CONTROL:
    for _ in range(30):
        need(c.call("desk/boss/mail", {"letters": 9999})[0] == 200, "the mail was refused")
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
    f"{reminders} reminders and {holds} holds were over 20 s late; the last came {time.time() - due:.0f} s late",
)
