"""A bank answers 40 charges a second at once, but takes 4 s over one in 16, which it then declines. Meanwhile the shards
split or, with CHANGE=lead, hand their leadership over. Nothing fails, and the manual has a shard wait 11 s for answers.
It fails if a declined checkout waits for an operator, and so keeps its stock. With CONTROL=1 no shard changes."""
import os
import time
from harness import BASE, CONTROL, Cluster, Offer, javac, need, serve, until, verdict
from operating import QUICK_JVM, settled

asked = set()


def bank(path, key, body):
    if not body["id"].startswith("declined"):
        return 200, {}
    if key not in asked:
        asked.add(key)
        time.sleep(4)
    return 402, {}


def start(i):
    return c.saga(f"checkout/{'paid' if i % 16 else 'declined'}{i}", {})


serve(bank)
shop = javac("../split-discards-answers-of-calls/Shop.java")
c = Cluster("Shop", shop, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
need(settled(c), "the cluster did not settle")
shards = c.ask("GET", "/v1/routes")[1]["shards"]
load = Offer(40, start, 40)
time.sleep(10)
if not CONTROL and os.environ.get("CHANGE") == "lead":
    for node in "n3", "n2":
        c.ask("POST", f"/v1/admin/nodes/{node}/lead-nothing")
elif not CONTROL:
    for shard in shards:
        c.ask("POST", f"/v1/admin/shards/{shard['start']}-{shard['end']}/split")
time.sleep(20)
load.stop()
until(lambda: not c.listing("running"), 40, 1)
stuck = c.listing("running")
now = len(c.ask("GET", "/v1/routes")[1]["shards"])
verdict(
    not stuck,
    f"{len(shards)} shards became {now}; {len(stuck)} of {len(asked)} declined checkouts have not ended "
    f"{c.listing('stalled')[:1]}",
)
