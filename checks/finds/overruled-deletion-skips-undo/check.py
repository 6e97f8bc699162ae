"""Ten purses get 100 each. A saga takes all of that, gives a bonus of 5, and is cancelled, with no fault. The bonus's
undo empties the purse by deleting it. Fails if a saga is compensated and its purse does not have 100 again.
With CONTROL=1 the price is 99, so no undo deletes."""
from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Purses", javac("Purses.java"))
keys = [f"p{n}" for n in range(10)]
for key in keys:
    need(c.call(f"purse/{key}/deposit", {"amount": 100})[0] == 200, key + " got no deposit")
    c.saga("buy/of-" + key, {"purse": key, "price": 99 if CONTROL else 100, "bonus": 5})
    need(until(lambda: c.saga("buy/of-" + key).get("step") == "confirm", 20), key + "'s saga does not wait")
    need(c.ask("POST", f"/v1/sagas/buy/of-{key}/cancel")[0] == 200, key + "'s saga was not cancelled")


def undone():
    return [key for key in keys if c.saga("buy/of-" + key)["status"] == "compensated"]


until(lambda: undone() == keys, 30)
balances = [c.state("purse/" + key)["balance"] for key in undone()]
wrong = [balance for balance in balances if balance != 100]
listed = len(c.listing("stalled"))
verdict(
    not wrong and len(balances) + listed >= len(keys),
    f"{len(balances)} of {len(keys)} sagas are compensated, and {len(wrong)} of their purses do not have the 100 "
    f"that they began with; they have {sorted(set(balances))}, and {listed} are listed as stalled",
)
