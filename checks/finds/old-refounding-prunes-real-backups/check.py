"""A cluster of 0.4.0 is backed up to a folder and a bucket. It loses its disk, begins again, and is backed up elsewhere as often. After
its upgrade it uses the first places again, with --keep 1, and must leave the first backups there. CONTROL=1 keeps the disk, and then
they must be pruned. It needs `weed` on the PATH."""

import os
import re
from harness import CHECKOUT, CONTROL, TMP, Cluster, need, skald, verdict
from operating import await_format, empty_disk, kill_all, release, restore, run, running
from restoring import compiled_for
from seaweed import BUCKET, start_store

old = os.environ.get("OLD") or release("0.4.0")
start_store()
c = Cluster("Till", compiled_for(old, "../Till.java", 1), nodes=1, checkout=old)
need(c.call("wallet/ada/deposit", {"amount": 500})[0] == 200, "a deposit failed")
places = [[TMP + "/backups"], BUCKET]
names = [re.search(r"\d{8}T[\d.]+Z", run(c, "backup", "--to", *place, checkout=old))[0] for place in places]
if not CONTROL:
    kill_all(c)
    empty_disk(c, 0)
    c.start(0)
    need(running(c), "the node did not start")
    c.ask("POST", "/v1/admin/found", seconds=20)
    c.wait_healthy(30)
for _ in places:
    run(c, "backup", "--to", TMP + "/elsewhere", checkout=old)
kill_all(c)
run(c, "upgrade", "--classpath", compiled_for(CHECKOUT, "../Till.java", 1))
c.start_all()
await_format(c, 5)
for place in places:
    print(skald("backup", "--dir", c.dir, "--to", *place, "--keep", 1)[1])
kill_all(c)
balances = []
for place, name in zip(places, names):
    if restore(c, "--from", *place, "--backup", name)[0] == 0:
        c.start_all()
        balances.append(c.state("wallet/ada")["balance"])
        kill_all(c)
verdict(balances == ([] if CONTROL else [500, 500]), f"the first backups restore the balances {balances}")
