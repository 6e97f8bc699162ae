"""A restored cluster with two versions of a plan lists a call. The operator adds the outcome to that row of the list, and
gives it to `bulk resolve`. It fails if the row is refused. With CONTROL=1 there is one version."""
import atexit
import json
from harness import BASE, CONTROL, TMP, Cluster, build, need, skald, until, verdict
from operating import restore, run

c = Cluster(
    "Shop",
    build("Shop.java", 2 if CONTROL else 1),
    nodes=1,
    start=False,
    options=["--provider", f"http://127.0.0.1:{BASE}"],
)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
run(c, "backup", "--to", TMP + "/backups")
run(c, "down")
code, said = restore(c, "--from", TMP + "/backups")
need(code == 0, said[-300:])
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
c.saga("checkout/c1", {})
rows = until(lambda: [row for row in c.listing("stalled") if "call" in row], 20)
need(rows, "the call is not listed")
with open(TMP + "/outcomes.jsonl", "w") as file:
    json.dump({**rows[0], "applied": True, "result": "ch_1"}, file)
code, said = skald("bulk", "resolve", "--file", file.name, "--yes", "--dir", c.dir)
verdict(code == 0, f"bulk resolve exited with {code}: {said[-60:]}")
