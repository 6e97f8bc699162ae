"""A bank answers 20 charges a second at once, and takes 8 s over each of two statements a second. The shards split.
Nothing fails. It fails if a checkout, whose charge may take 5 s, is undone or refused. With CONTROL=1 none splits."""
import time
from harness import BASE, CONTROL, Cluster, Offer, javac, need, serve, verdict
from operating import QUICK_JVM, settled


def bank(path, key, body):
    time.sleep(8 if path == "/statement" else 0)
    return 200, {}


def starts_of(saga):
    return lambda i: (i, c.once(i % 3, "PUT", f"/v1/sagas/{saga}/c{i}", {})[0])


serve(bank)
c = Cluster("Shop", javac("Shop.java"), options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
need(settled(c), "the cluster did not settle")
shards = c.ask("GET", "/v1/routes")[1]["shards"]
checkouts, statements = Offer(20, starts_of("checkout"), 40), Offer(2, starts_of("statement"), 4)
time.sleep(14)
for shard in [] if CONTROL else shards:
    c.ask("POST", f"/v1/admin/shards/{shard['start']}-{shard['end']}/split")
time.sleep(16)
statements.stop()
starts = [result for _, _, result in checkouts.stop()]
refused = [i for i, status in starts if status == 429]
ends = [c.saga(f"checkout/c{i}", {}, wait=20) for i, status in starts if status in (200, 202)]
undone = [end for end in ends if end["status"] != "completed"]
now = len(c.ask("GET", "/v1/routes")[1]["shards"])
verdict(
    not undone and not refused,
    f"{len(shards)} shards became {now}; of {len(starts)} sound checkouts, {len(undone)} were undone and "
    f"{len(refused)} refused {undone[:1]}",
)
