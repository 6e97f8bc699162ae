"""Twelve checkouts' charges are at a bank, which declines each after 4 s. Meanwhile the shards split. Nothing fails.
It fails if a checkout then waits for an operator, and so keeps its stock. With CONTROL=1 no shard splits."""
import time
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict

asked = set()


def bank(path, key, body):
    if key not in asked:
        asked.add(key)
        time.sleep(4)
    return 402, {}


serve(bank)
c = Cluster("Shop", javac("Shop.java"), options=["--provider", f"http://127.0.0.1:{BASE}"])
need(until(lambda: c.ask("GET", "/v1/admin/nodes")[1].get("settled"), 60), "the cluster did not settle")
shards = c.ask("GET", "/v1/routes")[1]["shards"]
checkouts = [f"checkout/c{i}" for i in range(12)]
for checkout in checkouts:
    c.saga(checkout, {})
need(until(lambda: len(asked) == len(checkouts), 3), "the charges did not reach the bank")
for shard in [] if CONTROL else shards:
    c.once(0, "POST", f"/v1/admin/shards/{shard['start']}-{shard['end']}/split")
until(lambda: all(c.saga(checkout)["status"] == "compensated" for checkout in checkouts), 40, 1)
stuck = [status for status in map(c.saga, checkouts) if status["status"] != "compensated"]
now = len(c.ask("GET", "/v1/routes")[1]["shards"])
need(CONTROL or now > len(shards), "no shard split")
verdict(
    not stuck,
    f"{len(shards)} shards became {now}; {len(stuck)} of {len(checkouts)} declined checkouts have not ended, "
    f"and the stock is {c.state('stock/lamp')} {stuck[:1]}",
)
