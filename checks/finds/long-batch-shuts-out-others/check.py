"""A Java client passes 4,000 events of 4 ms to one object, without waiting for answers. Meanwhile another token calls idle objects of
that shard, 20 times a second, once each. The manual says that only calls to the heavy object are refused, and that a sender that floods
gets only what the others leave. It fails if over a tenth of the idle objects' calls are refused or take over a second.
With CONTROL=1 the client keeps 20 events open, which fills the shard just as well."""
import collections
import subprocess
import time
from harness import BASE, CONTROL, JDK, LIB, PROCS, Cluster, Offer, javac, need, verdict
from operating import run


def call(i):
    headers = {"Authorization": "Bearer " + shop, "Idempotency-Key": f"k{i}"}
    return c.once(i % 3, "POST", f"/v1/objects/desk/idle{i}/work", {"millis": 0}, headers)[0]


classes = javac("Desks.java")
c = Cluster("Desks", classes, options=["--shards", 1])
bulk, shop = (run(c, "token", "add", name, "call:desk/work").split()[-1] for name in ("bulk", "shop"))
time.sleep(3)
need(all(call(-i) == 200 for i in range(1, 300)), "the idle cluster refused a call")

nodes = [f"http://127.0.0.1:{BASE + 10 * i}" for i in (1, 2, 3)]
command = [JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Desks$Importer", bulk, "20" if CONTROL else "4000", *nodes]
PROCS.append(importer := subprocess.Popen(command, stdout=subprocess.PIPE))
need(importer.stdout.readline(), "the importer did not begin")
began, offer = time.time(), Offer(20, call)
importer.wait()
took, rows = time.time() - began, offer.stop()
print(f"the hot object has {c.state('desk/hot')} after {took:.0f} s")
statuses = dict(collections.Counter(status for _, _, status in rows))
bad, longest = sum(status != 200 or seconds > 1 for _, seconds, status in rows), max(row[1] for row in rows)
said = f"{bad} of {len(rows)} calls to idle objects were refused or took over a second: {statuses}, the longest {longest:.1f} s"
verdict(bad <= len(rows) / 10, said)
