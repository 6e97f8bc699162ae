"""Two wallets are stored. A deploy adds an overdraft of 0, and one wallet takes a deposit. A second deploy makes the field optional, and
empty in the initial state. Fails if it is taken, and a stored wallet's overdraft changes with no turn.
With CONTROL=1 the initial state keeps its 0."""
import atexit
import os
from harness import CONTROL, Cluster, build, need, skald, verdict
from operating import run

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off -XX:TieredStopAtLevel=1"


def overdrafts():
    return {name: c.state("wallet/" + name).get("overdraft") for name in ("ada", "bob")}


c = Cluster("Bank", build("Bank.java", 1), nodes=1, start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
for name in "ada", "bob":
    need(c.call(f"wallet/{name}/add", {"cents": 5})[0] == 200, "a deposit failed")
run(c, "upgrade", "--classpath", build("Bank.java", 2))
need(c.call("wallet/bob/add", {"cents": 5})[0] == 200, "a deposit failed")
before = overdrafts()
need(before == {"ada": 0, "bob": 0}, f"the added field reads as {before}")
rc, said = skald("upgrade", "--classpath", build("Bank.java", 4 if CONTROL else 3), "--dir", c.dir)
print(said)
after = overdrafts()
taken = {name: c.call(f"wallet/{name}/add", {"cents": -1000})[0] for name in after}
verdict(
    after == before,
    f"the upgrade exited with {rc}, the overdrafts went from {before} to {after}, and debits got {taken}",
)
