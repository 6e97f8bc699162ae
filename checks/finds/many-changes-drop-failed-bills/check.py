"""A bill's handler throws, while a client sets its interval again 270 times with the same event, and then mends the cause. Each
of those calls came after an occurrence. All must fire, or the call that can't keep them must be refused. With CONTROL=1 it is
set 200 times."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Plans", javac("../reordered-event-drops-late-bills/Plans.java"), nodes=1, jvm=QUICK_JVM)


def update(address, millis):
    status = c.call("plan/p/update", {"address": address, "millis": millis, "prices": {}}, seconds=2)[0]
    need(status in (200, 429), f"an update got {status}")
    return status == 200


owed = 0
for _ in range(200 if CONTROL else 270):
    if not update("", 50):
        break
    owed += 1
    time.sleep(0.15)
if not update("1 High Street", 600_000):
    kept = c.ask("GET", "/v1/objects/plan/p/schedules")[1]["schedules"][0]["dueAt"]
    verdict(
        kept < (time.time() - owed * 0.15) * 1000, "a change was refused, and the oldest bill is due at " + str(kept)
    )
fired = until(lambda: c.state("plan/p")["bills"] >= owed, 30)
verdict(fired, f"only {c.state('plan/p')['bills']} late bills fired, of at least {owed}" if not fired else "all fired")
