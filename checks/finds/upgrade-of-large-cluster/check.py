"""A cluster of 0.3.0 stores COUNT ended sagas (30,000 unless set) and as many idempotency keys, a fifth as many waiting
sagas, reminders, and calls in doubt. It loses power and is upgraded. A node is killed as it migrates, then all are, then one more.
Every repeat must get its first answer, every saga must end as planned, every account must add up, and no call may change its key."""
import os
import time
from bulk import Bulk
from harness import BASE, Cluster, build, until, verdict
from operating import QUICK_JVM, describe, errors, kill_all, release, run
from restoring import compiled_for
from works import restart

COUNT = int(os.environ.get("COUNT", 30_000))
old = release("0.3.0")
options = ["--provider", f"http://127.0.0.1:{BASE}"]
c = Cluster("Bulk", compiled_for(old, "Bulk.java", 1), options=options, jvm=QUICK_JVM, checkout=old)
bulk = Bulk(c, COUNT)
bulk.fill()
print(bulk.leave_in_doubt(), "calls are in doubt", flush=True)
kill_all(c)
bulk.bank_loses_answers = False


def migrations(i):
    return c.log(i).count("is migrating")


run(c, "upgrade", "--classpath", build("Bulk.java", 1))
seen = [0, 0, 0]
for i in range(3):
    c.start(i)
for everyone in False, True, False:
    leaders = until(lambda: [i for i in range(3) if migrations(i) > seen[i]], 20, 0.005)
    time.sleep(0.2)
    seen[:] = map(migrations, range(3))
    restart(c, *(range(3) if everyone else leaders[:1]))
print("migrations begun on each node before the last kill:", seen, flush=True)
if not c.wait_healthy():
    verdict(False, "the migration did not end:\n" + describe(c))
wrong = bulk.audit(60 + COUNT / 2000) + errors(c)
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
