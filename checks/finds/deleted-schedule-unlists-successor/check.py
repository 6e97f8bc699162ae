"""An account with 200,000 entries and a bill whose handler is paused is deleted, and opened again with a new bill. A later
schedule of it must not fire before that bill. CONTROL=1 gives the deleted account no bill."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Accounts", javac("Accounts.java"), jvm=QUICK_JVM)


def call(key, handler, body):
    need(c.call(f"account/{key}/{handler}", body)[0] == 200, f"{handler} failed")


def listed(key):
    return any(row["key"] == key for row in c.listing("stalled"))


need(c.ask("POST", "/v1/admin/pause/account/bill", {})[0] == 200, "the pause failed")
keys, unlisted = ["ada", "bob", "cy"], 0
for key in keys:
    for first in range(0, 200_000, 2000):
        call(key, "fill", {"from": first})
    if not CONTROL:
        call(key, "plan", {"name": "bill"})
        need(until(lambda: listed(key), 10), "the paused bill was not listed")
        time.sleep(1)
    call(key, "close", {})
    call(key, "plan", {"name": "bill"})
    need(until(lambda: listed(key), 10, 0.01), "the new bill was not listed")
    unlisted += until(lambda: not listed(key), 5, 0.01)
    call(key, "plan", {"name": "dun"})
    time.sleep(1)
need(c.ask("POST", "/v1/admin/resume/account/bill", {})[0] == 200, "the resume failed")
need(until(lambda: all(len(c.state(f"account/{key}")["fired"].split()) == 2 for key in keys), 40), "some did not fire")
passed = sum(c.state(f"account/{key}")["fired"] != "bill dun " for key in keys)
verdict(
    not passed, f"in {passed} of 3 accounts a later schedule fired before the paused bill; {unlisted} left the list"
)
