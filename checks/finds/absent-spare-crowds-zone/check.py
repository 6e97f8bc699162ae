"""Six nodes in zones a, b, c, a, b and a keep one shard on the first three. The spare node of b is down, as in a restart,
when the operator asks for five copies. Then zone a is lost, which three copies would have borne. It fails if the shard
refuses writes 15 s later, with the spare running again. CONTROL=1 leaves the spare up."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, overview, run, settled

ZONES, SPARE = "abcaba", 4


def layout():
    names = c.ask("GET", "/v1/admin/locate/wallet/a")[1]["nodes"]
    return "".join(sorted(ZONES[int(name[1:]) - 1] for name in names))


options = ["--zones", ",".join(ZONES), "--shards", 1, "--set", "shardsPerNode=0"]
c = Cluster("Till", javac("../Till.java"), 6, options, QUICK_JVM)
need(settled(c) and c.call("wallet/a/deposit", {"amount": 1})[0] == 200, "the new cluster does not serve")
need(layout() == "abc" and not overview(c)["nodes"][SPARE]["replicas"], "the shard is not where it was expected")
if not CONTROL:
    c.kill(SPARE)
    need(until(lambda: not overview(c)["nodes"][SPARE]["alive"], 30), "the spare is not missed")
run(c, "replicas", 5)
until(lambda: len(layout()) == 5, 15)
before = layout()
for i, zone in enumerate(ZONES):
    if zone == "a":
        c.kill(i)
if not CONTROL:
    c.start(SPARE)
time.sleep(15)
status = c.call("wallet/a/deposit", {"amount": 1}, seconds=5)[0]
verdict(status == 200, f"with copies in zones {before}, 15 s after a is lost a write gets {status}")
