"""An account has a deposit of 100 and one seat. A saga swaps that seat for another, and is cancelled, with no fault.
The first undo removes the new seat, and deletes an account that it leaves with none. One account changes its list in
place, and one keeps its seats in a collection. Fails if an account has lost its deposit, and is not listed.
With CONTROL=1 the undo makes the same change to a copy of the list."""
import json

from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Accounts", javac("Accounts.java"))
keys = ["copy"] if CONTROL else ["in-place", "collection"]
for key in keys:
    need(c.call(f"account/{key}/open", {"deposit": 100, "seat": "1A"})[0] == 200, key + " was not opened")
    c.saga("swap/" + key, key)
    need(until(lambda: c.saga("swap/" + key).get("step") == "confirm", 20), key + "'s saga does not wait")
    need(c.ask("POST", f"/v1/sagas/swap/{key}/cancel")[0] == 200, key + "'s saga was not cancelled")
until(lambda: all(c.saga("swap/" + key)["status"] == "compensated" for key in keys), 30)
stalled = c.listing("stalled")
deposits = {key: c.state("account/" + key)["deposit"] for key in keys}
verdict(
    all(deposits[key] == 100 or key in json.dumps(stalled) for key in keys),
    f"the swaps are {[c.saga('swap/' + key)['status'] for key in keys]}; "
    f"of their deposits of 100 the accounts have {deposits}, and {len(stalled)} are listed",
)
