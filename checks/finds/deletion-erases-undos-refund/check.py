"""Ten new customers pay 100 each for a sale, which gives a bonus of 5 and is cancelled, with no fault. The bonus's undo
deletes a wallet that it leaves empty, and the next undo refunds the payment to the wallet. Fails if a sale is
compensated, its wallet lacks the 100, and neither is listed. With CONTROL=1 each wallet first gets a deposit of 0."""
import json

from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Shop", javac("Shop.java"))
keys = [f"customer{n}" for n in range(10)]
for key in keys:
    if CONTROL:
        need(c.call(f"wallet/{key}/deposit", {"amount": 0})[0] == 200, key + " got no deposit")
    c.saga("sale/" + key, key)
    need(c.ask("POST", f"/v1/sagas/sale/{key}/signals/paid", 100)[0] == 200, key + " could not pay")
    need(until(lambda: c.saga("sale/" + key).get("step") == "shipped", 20), key + "'s sale does not wait")
    need(c.ask("POST", f"/v1/sagas/sale/{key}/cancel")[0] == 200, key + "'s sale was not cancelled")


def undone():
    return [key for key in keys if c.saga("sale/" + key)["status"] == "compensated"]


until(lambda: undone() == keys, 30)
stalled = c.listing("stalled")
balances = {key: c.state("wallet/" + key)["balance"] for key in keys}
lost = [key for key in keys if balances[key] != 100 and key not in json.dumps(stalled)]
verdict(
    not lost,
    f"{len(undone())} of {len(keys)} sales are compensated, and {len(lost)} refunds of 100 are lost; "
    f"the wallets have {sorted(set(balances.values()))}, and {len(stalled)} are listed",
)
