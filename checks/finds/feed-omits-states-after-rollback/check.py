"""A follower keeps a copy of wallets from the feed's states. The deploy that brought `addToFeed` is rolled back, one deposit of 100 and
one of 0 are made, and the deploy is made again. The follower reads only after that. It fails if its copy is stale, though it got no 410
and the two entries show no sign of which changed the state. With CONTROL=1 the deposits come after the second deploy."""
import atexit
from harness import CONTROL, Cluster, build, need, skald, verdict
from operating import run


def deposit(*amounts):
    for amount in amounts:
        need(c.call("wallet/ada/deposit", {"amount": amount})[0] == 200, "a deposit failed")


old, new = build("Wallets.java", 1), build("Wallets.java", 2)
c = Cluster("Wallets", new, start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
cursors = c.ask("GET", "/v1/changes/wallet")[1]["next"]
deposit(500)
run(c, "upgrade", "--classpath", old)
if not CONTROL:
    deposit(100, 0)
run(c, "upgrade", "--classpath", new)
if CONTROL:
    deposit(100, 0)

entries = []
while cursors:
    status, page = c.ask("GET", "/v1/changes/wallet?cursor=" + cursors.pop())
    if status == 410:
        verdict(True, "the follower was told to export again")
    need(status == 200, f"the feed gave {page}")
    entries += page["entries"]
    cursors += [] if page["caughtUp"] else page["next"]
print(*entries, sep="\n")
need(len(entries) == 3, "the feed lacks an entry")
copy, stored = [each["state"] for each in entries if "state" in each][-1], c.state("wallet/ada")
told = entries[1].keys() != entries[2].keys() or "error" in entries[1]
verdict(copy == stored or told, f"the wallet is {stored}, and the follower's copy is {copy}, with no 410")
