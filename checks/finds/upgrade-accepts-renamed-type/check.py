"""A saga puts 500 cents in a wallet. `skald upgrade` is then given a build in which the wallets' type has another name,
and the same saga adds 1 cent. Fails if the build is taken and the balance is not 501. With CONTROL=1 the name stays."""

import atexit
import os

from harness import CONTROL, Cluster, build, need, skald, verdict
from operating import run

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off -XX:TieredStopAtLevel=1"


def top_up(name, cents):
    return c.saga("topUp/" + name, {"wallet": "ada", "cents": cents}, wait=20)


c = Cluster("Bank", build("Bank.java", 1), start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
need(top_up("first", 500).get("result") == 500, "the first top-up failed")
code, said = skald("upgrade", "--classpath", build("Bank.java", 3 if CONTROL else 2), "--dir", c.dir)
print(said)
second = top_up("second", 1)
verdict(
    second.get("result") == 501,
    f"the upgrade exited with {code}, and after 500 cents and 1 more the balance is {second.get('result')}; "
    f"{len(c.listing('stalled'))} entries are listed",
)
