"""A sink's task fails at a record whose handler throws, with 100 later records for other wallets behind it. The next build mends
the handler and renames it, and the operator gives the connector the new name. Each record must be applied once, unless the task fails.
CONTROL=1 keeps the name."""

import tempfile

from connect import Connect
from harness import CONTROL, HERE, TMP, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

NAME = "Deposit" if CONTROL else "Credit"
KEYS = [f"w{n}" for n in range(100)]


def finished():
    return any(each["offset"]["kafka_offset"] > len(KEYS) for each in kafka.offsets("deposits") or [])


with open(tempfile.mkdtemp(dir=TMP) + "/Wallets.java", "w") as mended:
    mended.write(open(HERE + "/Wallets.java").read().replace("Deposit", NAME).replace("Math.toIntExact", ""))
c = Cluster("Wallets", javac("Wallets.java"), nodes=1, jvm=QUICK_JVM)
kafka = Connect(c)
kafka.write("deposits", [("rich", '{"amount": 5000000000}')] + [(key, '{"amount": 100}') for key in KEYS])
kafka.sink("deposits", "deposit")
need(until(lambda: kafka.failure("deposits"), 60, 0.5), "the task did not fail")
c.stop_all()
c.start_all(javac(mended.name))
kafka.sink("deposits", NAME.lower())
kafka.ask("POST", "/connectors/deposits/restart?includeTasks=true&onlyFailed=true")
if not CONTROL:
    kafka.allow_change("deposits")
until(lambda: not kafka.failure("deposits"), 10)
need(until(lambda: finished() or kafka.failure("deposits"), 60, 0.5), "the sink did not finish")
balances, failure = [c.state("wallet/" + key)["balance"] for key in KEYS], kafka.failure("deposits")
twice, missing = sum(balance > 100 for balance in balances), balances.count(0)
verdict(
    not twice and (not missing or bool(failure)),
    f"of 100 deposits, {twice} were applied twice and {missing} not at all, with failures {failure}",
)
