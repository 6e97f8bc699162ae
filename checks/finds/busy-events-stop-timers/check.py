"""One object mails up to 200,000 events that take half a millisecond each. Just before, other objects set 30 reminders,
and 30 sagas hold stock and wait, all due in 5 s. The manual says that no kind of work is starved. It fails if any of
them is over 20 s late, or if another object is not read within 5 s. With RELAY=1, 9,000 quick events pass between
objects for 50 s instead. CONTROL=1 runs no job."""
import os
import time
from harness import CONTROL, Cluster, javac, need, verdict
from operating import QUICK_JVM

NAMES = [f"d{i}" for i in range(30)]
c = Cluster("Relay", javac("../Relay.java"), jvm=QUICK_JVM)
for name in NAMES:
    need(c.call(f"desk/{name}/remind", {})[0] == 200, "a reminder was refused")
    need("step" in c.saga("booking/" + name, {}), "a booking was refused")
due, mailings = time.time() + 5, 0
if os.environ.get("RELAY"):
    need(c.call("desk/boss/launch", {"runners": 9000, "until": int(time.time() + 50) * 1000})[0] == 200, "no relay")
elif not CONTROL:
    mailings = sum(c.call("desk/boss/mail", {"letters": 999}, seconds=0, timeout=1)[0] == 200 for _ in range(200))

left, slowest = dict.fromkeys(NAMES), 0
while left and time.time() < due + 45:
    for name in list(left):
        asked = time.time()
        status, left[name] = c.ask("GET", "/v1/objects/desk/" + name, seconds=5, timeout=6)
        slowest = max(slowest, time.time() - asked)
        if slowest > 5:
            verdict(False, f"beside {mailings} mailings, a read took {slowest:.1f} s, and got {status} {left[name]}")
        if (left[name]["state"]["rang"], left[name]["state"]["held"]) == (1, 0):
            del left[name]
    time.sleep(0.5)
late = time.time() - due
verdict(
    late < 20,
    f"beside {mailings} mailings, {len(left)} objects still lacked a reminder or held stock {late:.0f} s after that was"
    f" due; the slowest read took {slowest:.1f} s",
)
