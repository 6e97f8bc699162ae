"""Each node's data folder is a symbolic link to another volume. The stopped cluster is copied with `cp -a`, as the manual says, which copies only
the links. It then runs on, and stops. `restore --from-copy` must refuse, or give the data of the time of the copy, but not the original's later data."""
import os
from harness import TMP, Cluster, verdict
from operating import QUICK_JVM, copy_of, data, restore

c = Cluster(jvm=QUICK_JVM, start=False)
for i in range(3):
    os.rename(data(c, i), f"{TMP}/volume{i}")
    os.symlink(f"{TMP}/volume{i}", data(c, i))
c.start_all()
c.call("wallet/w/deposit", {"amount": 1})
c.stop_all()
copy = copy_of(c)
c.start_all()
c.call("wallet/w/deposit", {"amount": 1000})
c.stop_all()
rc, said = restore(c, "--from-copy", copy)
if rc:
    verdict(True, "refused: " + said)
c.start_all()
balance = c.state("wallet/w")["balance"]
verdict(balance == 1, f"the balance was 1 at the copy, and is {balance} in the cluster that was restored from it")
