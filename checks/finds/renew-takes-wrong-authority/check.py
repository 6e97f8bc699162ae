"""An operator keeps `authority.key` off the machine, and brings back that of another cluster, such as the one before a restore.
It fails if `skald renew` then replaces the nodes' certificates with ones under which they can't start. CONTROL=1: it is the cluster's own key."""
import shutil
from harness import CONTROL, Cluster, javac, skald, until, verdict
from operating import QUICK_JVM

classes = javac("../Till.java")
c, other = (Cluster("Till", classes, jvm=QUICK_JVM, start=False) for _ in range(2))
if not CONTROL:
    shutil.copy(other.dir + "/authority/authority.key", c.dir + "/authority")
rc, said = skald("renew", "--dir", c.dir)
print(said)
for i in range(c.n):
    c.start(i)
until(lambda: all(c.healthy(i, "/health/alive") for i in c.alive()), 90)
print(c.log(0))
verdict(len(c.alive()) == c.n, f"renew exited with {rc}, and {c.n - len(c.alive())} nodes can't start")
