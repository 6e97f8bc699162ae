"""Two wallets are stored. A deploy adds a field, whose initial value both then show, and one of them takes a deposit.
A second deploy changes the initial state. Fails if it is taken, and a stored wallet's field changes with no turn.
With CONTROL=1 the second deploy keeps the initial state."""

import atexit
import os

from harness import CONTROL, Cluster, build, need, skald, until, verdict
from operating import run

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off -XX:TieredStopAtLevel=1"


def bonuses():
    return {name: c.state("wallet/" + name)["bonus"] for name in ("ada", "bob")}


def totals():
    until(lambda: c.ask("GET", "/v1/indexes/wallet/bonuses/totals?value=plain")[0] == 200, 60, 1)
    return c.ask("GET", "/v1/indexes/wallet/bonuses/totals?value=plain")[1]


c = Cluster("Bank", build("Bank.java", 1), start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
for name in "ada", "bob":
    need(c.call(f"wallet/{name}/deposit", {"cents": 5})[0] == 200, "a deposit failed")
run(c, "upgrade", "--classpath", build("Bank.java", 2))
need(c.call("wallet/bob/deposit", {"cents": 5})[0] == 200, "a deposit failed")
before = bonuses()
need(before == {"ada": 100, "bob": 100}, f"the added field reads as {before}")
print(totals())
code, said = skald("upgrade", "--classpath", build("Bank.java", 4 if CONTROL else 3), "--dir", c.dir)
print(said, totals())
after = bonuses()
verdict(after == before, f"the upgrade exited with {code}, and the bonuses went from {before} to {after}")
