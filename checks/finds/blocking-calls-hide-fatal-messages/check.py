"""Three messages each end the process, and their client repeats them under the same keys, while other clients cause 80
sound blocking calls a second. It fails if the node dies 14 times: each message should wait after its second death.
With CONTROL=1 there are no blocking calls."""
import time
from harness import CONTROL, Cluster, Offer, javac, need, verdict
from operating import QUICK_JVM


def kills(photo):
    time.sleep(2)
    status = c.once(0, "POST", f"/v1/objects/photo/{photo}/render", {}, {"Idempotency-Key": photo})[0]
    if status:
        need(status == 429, f"a message that should wait got {status}")
        return False
    c.procs[0].wait(10)
    c.start(0)
    need(c.wait_healthy(), "the node did not come back")
    return True


c = Cluster("Photos", javac("Photos.java"), nodes=1, jvm=QUICK_JVM)
load = Offer(80, lambda i: CONTROL or c.once(0, "POST", f"/v1/objects/photo/p{i}/archive", {}), threads=8)
deaths, before, began = [], None, time.time()
while len(deaths) < 14 and len(deaths) != before:
    before = len(deaths)
    for photo in "abc":
        while len(deaths) < 14 and kills(photo):
            deaths.append(photo)
load.stop(wait=False)
verdict(len(deaths) < 14, f"the node died {len(deaths)} times in {time.time() - began:.0f} s, in: {' '.join(deaths)}")
