"""A deploy adds a limit of 100 to an optional record in a wallet's initial state. A setting then leaves that record out of the initial state, and later brings it back with 7.
Fails if a stored wallet's limit changes at either restart. With CONTROL=1 the setting goes straight to 7."""

import pathlib
import re
from harness import CONTROL, Cluster, build, need, verdict


def restart(limit):
    c.stop_all()
    for file in pathlib.Path(c.dir).glob("n1/*.toml"):
        file.write_text(re.sub(r"(?m)^limit = .*", f'limit = "{limit}"', file.read_text()))
    c.start_all(second)
    return c.state("wallet/ada")["limits"].get("each")


options = ["--shards", 1, "--app", "limit=100"]
c = Cluster("Shop", build("Shop.java", 1), nodes=1, options=options, env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"})
for name in ("ada", "bob"):
    need(c.call(f"wallet/{name}/pay", {"cents": 5})[0] == 200, "a payment failed")
second = build("Shop.java", 2)
limits = [restart(100)]
need(limits == [100] and c.call("wallet/bob/pay", {"cents": 1000})[0] == 422, "the limit was not added")
limits.append(restart(7 if CONTROL else "none"))
paid = c.call("wallet/bob/pay", {"cents": 1000})[0]
limits.append(restart(7))
c.call("wallet/new/pay", {"cents": 1})
need(c.state("wallet/new")["limits"]["each"] == 7, "the setting did not change")
verdict(
    limits == [100] * 3 and paid == 422,
    f"a stored wallet's limit read {limits}, and a payment of 1,000 that had been refused got {paid}",
)
