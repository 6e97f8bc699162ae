"""On one shard, 100 objects each have a schedule with a slow handler, which together take half of that handler's threads.
The node is down for 30 s. From 8 s after its return, it fails if a tenth of the quick calls to those objects are refused.
CONTROL=1 leaves the node up."""
import re
import time
from harness import CONTROL, Cluster, Offer, javac, need, verdict
from operating import QUICK_JVM

REPORTS = 100
c = Cluster("Reports", javac("Reports.java"), nodes=1, options=["--shards", 1], jvm=QUICK_JVM)
began = time.time()
for i in range(REPORTS):
    time.sleep(max(0, began + i * 0.14 - time.time()))  # Spreads them evenly over the period.
    need(c.call(f"report/r{i}/start", {})[0] == 200, "a schedule was not set")
if not CONTROL:
    c.kill(0)
    time.sleep(30)
    c.start_all()
time.sleep(8)
offer = Offer(20, lambda i: c.once(0, "POST", f"/v1/objects/report/r{i * 37 % REPORTS}/note", {})[0])
time.sleep(5)
behind = time.time() - c.state("report/r0")["due"] / 1000
shown = re.findall(r"^skald_schedules_late_seconds.*", c.ask("GET", "/metrics", raw=True)[1], re.M)
print(f"a schedule is {behind:.0f} s behind, and the metrics say {shown}")
time.sleep(5)
statuses = [status for _, _, status in offer.stop()]
refused = [status for status in statuses if status != 200]
verdict(len(refused) < len(statuses) / 10, f"{len(refused)} of {len(statuses)} calls were refused {set(refused) or ''}")
