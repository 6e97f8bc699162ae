"""A loaded cluster of an earlier release (FROM, 0.3.0 unless set) is killed and upgraded while its charges stay in doubt. It is backed up to
a bucket and destroyed, and six hosts in three zones each download their own shards. Fails unless the audit then passes, with no
checkout charged twice. It needs `weed` on the PATH."""
import os
import shutil
import time

from harness import BASE, TMP, Cluster, need, skald, verdict
from operating import QUICK_JVM, errors, kill_all, release, run
from seaweed import BUCKET, start_store
from shoppers import PROVIDER, Market, Payments, each

start_store()
payments = Payments()
c = Cluster(options=PROVIDER, jvm=QUICK_JVM, checkout=release(os.environ.get("FROM", "0.3.0")))
market = Market(c, payments)
market.start(pause=0.1)
time.sleep(6)
payments.losing = True
time.sleep(3)
kill_all(c)
market.stop()
run(c, "upgrade")
c.start_all()
print(run(c, "backup", "--to", *BUCKET), flush=True)
kill_all(c)
shutil.rmtree(c.dir)
payments.losing = False

c.dir, c.n, c.procs = TMP + "/restored", 6, {}
c.host = {i: f"127.0.0.{i + 2}" for i in range(c.n)}
hosts = ",".join(c.host.values())
run(c, "restore", "--from", *BUCKET, "--hosts", hosts, "--zones", "a,b,c", "--tls-by-proxy", "--port", BASE)
downloads = each(lambda i: skald("restore-node", f"{c.dir}/n{i + 1}/node.toml"), range(c.n))
need(not any(rc for rc, _ in downloads), str(downloads))
c.start_all()
print(run(c, "release-calls", "--same-course", "--plain-http"))
wrong = market.audit() + errors(c)
print(run(c, "stalled", "--limit", 5, "--plain-http"))
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
