"""A build adds an optional fee to a debit, and is rolled back while two sagas hold one debit each. Both are cancelled. The one with no
fee must be undone. The other must wait and be listed, and be undone whole once the newer build returns."""

import atexit
from harness import Cluster, build, need, skald, until, verdict

older, newer = build("Shop.java", 1), build("Shop.java", 2)
c = Cluster("Shop", older, nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")


def upgrade(classes):
    code, said = skald("upgrade", "--dir", c.dir, "--classpath", classes)
    need(code == 0, said[-300:])


def spent():
    return [c.state("wallet/" + name)["spent"] for name in ("plain", "rush")]


upgrade(newer)
for name in "plain", "rush":
    c.saga("buy/" + name, {"wallet": name, "rush": name == "rush"})
need(until(lambda: spent() == [100, 105], 10), f"the wallets have spent {spent()}")
upgrade(older)
for name in "plain", "rush":
    c.ask("POST", f"/v1/sagas/buy/{name}/cancel")
listed = until(lambda: "fee" in str(c.listing("stalled")), 20)
held = spent()
upgrade(newer)
until(lambda: c.saga("buy/rush")["status"] == "compensated", 90)
verdict(
    listed and held == [0, 105] and spent() == [0, 0],
    f"the older build left {held} spent, and listed the fee: {bool(listed)}. The newer one left {spent()}",
)
