"""Tidewell is backed up under load while its provider is slow, goes on, and is lost. The restored cluster splits a shard and loses a node
while its calls are held, clients repeat every checkout, and an operator cancels some. After `release-calls --same-course`, every checkout must end,
and the provider's ledger, the stock and the wallet must agree with the completed ones. `status` must say that it is recovering."""
import random
import time
from harness import BASE, Cluster, Offer, need, skald, until, verdict
from restoring import Provider, back_up, lose_and_restore, operate, shards, split

provider = Provider()
provider.before = lambda path, key, body: (402, {}) if body.get("card") == "declined" else time.sleep(random.random())
c = Cluster(options=["--provider", f"http://127.0.0.1:{BASE}", "--app", "checkoutDeadlineSeconds=120"])
c.call("stock/s/restock", {"quantity": 10**6})
c.call("wallet/w/deposit", {"amount": 10**6})
carts = {}


def check_out(n):
    cart = {"customer": "w", "lines": [{"sku": "s", "quantity": 1}], "walletAmount": 1, "cardAmount": 5}
    carts[n] = cart | {"card": "ok" if n % 7 else "declined", "address": {"country": "GB" if n % 5 else "ZZ"}}
    return c.ask("PUT", f"/v1/sagas/checkout/{n}", carts[n])[0]


load = Offer(60, check_out, threads=20)
time.sleep(4)
backup = back_up(c)
time.sleep(4)
load.stop()
lose_and_restore(c, backup)
for n in list(carts) + list(range(10000, 10100)):
    need(check_out(n) in (200, 202), "a repeat was refused")
split(c, shards(c)[0])
need(until(lambda: all(row.get("step") in ("charge", "ship") for row in c.listing("running")), 30), "no charge is due")
held = len(provider.ledger)
for row in c.listing("running")[::9]:
    c.ask("POST", f"/v1/sagas/checkout/{row['id']}/cancel", {})
need(c.wait_healthy(), "the cluster is not steady")
c.kill(2)
time.sleep(3)
faults = ["a call left while calls were held"] * (len(provider.ledger) != held)
print(operate(c, "release-calls", "--same-course"))
if not until(lambda: not c.listing("running"), 60, 1):
    faults.append(("still running", len(c.listing("running")), c.listing("running")[:2]))
if "RECOVERING" not in skald("status", "--dir", c.dir)[1]:
    faults.append("status does not show the recovery")

completed = {str(n) for n in carts if c.saga(f"checkout/{n}")["status"] == "completed"}
refunded = {charge for path, charge, _ in provider.ledger if path == "/v1/refunds"}
kept = [
    ref for n, (path, ref, _) in enumerate(provider.ledger, 1) if path == "/v1/charges" and f"id-{n}" not in refunded
]
if sorted(kept) != sorted(completed):
    faults.append(("charges", len(kept), sorted(set(kept) ^ completed)[:5]))
if {c.state("stock/s")["reserved"], c.state("wallet/w")["spent"]} != {len(completed)}:
    faults.append((c.state("stock/s"), c.state("wallet/w")))
verdict(not faults, f"{len(completed)} of {len(carts)} checkouts completed; faults: {faults}")
