"""With a retention of 10 s, sagas end and are purged beside one that waits, and a reader keeps up with their outcomes. It
fails if the reader loses its cursor or an outcome, or if an index keeps an expired saga or drops another."""
import time
from harness import CHECKOUT, Cluster, need, verdict
from restoring import compiled_for, operate
from works import restart

c = Cluster(
    "Orders",
    compiled_for(CHECKOUT, "../indexes-and-feeds-through-faults/Orders.java", 2),
    options=["--set", "retention=10s"],
)
cursors, outcomes, wrong = c.ask("GET", "/v1/changes/sale")[1]["next"], [], []


def expect(query, ids):
    status, page = c.ask("GET", "/v1/indexes/sale/" + query)
    if status != 200 or [row["id"] for row in page["sagas"]] != ids:
        wrong.append(f"{query} gave {page}, not {ids}")


def follow(cursor):
    status, page = c.ask("GET", "/v1/changes/sale?cursor=" + cursor)
    if status != 200:
        verdict(False, f"a reader that kept up got {page}")
    outcomes.extend(entry["id"] for entry in page["entries"])
    return page["next"]


sale = {"order": "o", "waits": False, "fails": False}
c.saga("sale/waits", sale | {"waits": True})
need(c.saga("sale/purged", sale | {"fails": True}, 5)["status"] == "compensated", "no saga to purge")
operate(c, "purge", "sale/purged")
expect("status?value=compensated", ["purged"])  # This index reads nothing that a purge erases.
for i in range(90):
    if i < 40:
        c.saga(f"sale/s{i}", sale)
    if i == 20:
        restart(c, 0)
    cursors = [after for cursor in cursors for after in follow(cursor)]
    time.sleep(0.5)
expect("status?value=compensated", [])
expect("status?value=completed", [])
expect("waiting?value=go", ["waits"])
c.ask("POST", "/v1/sagas/sale/waits/signals/go", {})
time.sleep(2)
expect("status?value=completed", ["waits"])
for cursor in cursors:
    follow(cursor)
verdict(not wrong and len(outcomes) == len(set(outcomes)) == 42, f"{len(outcomes)} outcomes; faults {wrong}")
