"""Sagas run final stages of 12,000 pieces, beside a step with a fallback, while nodes are killed and shards split. It
fails if a piece is lost or repeated, a call changes its key, or the results are out of order."""
import collections
import time
from harness import BASE, Cluster, javac, serve, until, verdict
from operating import QUICK_JVM, errors
from works import BOXES, restart, split_any

calls = set()
serve(lambda route, key, body: calls.add((body["ref"], key)) or (200, {}))
classes = javac("Mailing.java", "../Trees.java")
c = Cluster("Mailing", classes, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
for i in range(4):
    c.saga(f"mailing/m{2 * i}", {})
    split_any(c)
    c.saga(f"mailing/m{2 * i + 1}", {})
    time.sleep(0.5)
    restart(c, i % 3)
    c.wait_healthy(30)
until(lambda: not c.listing("running"), 60, 1)
ends = collections.Counter((saga := c.saga(f"mailing/m{i}")).get("result", str(saga)) for i in range(8))
letters = sum(c.state("tray/" + box)["letters"] for box in BOXES)
verdict(
    (ends["spare true"], letters, len(calls)) == (8, 8 * 10_803, 8 * 1200),
    f"results {dict(ends)}, {letters} commands, {len(calls)} calls {errors(c)[:3]}",
)
