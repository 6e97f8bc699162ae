"""Four nodes. 60 sales have debited their wallets, and wait for approval. While n2 is down, half are cancelled and half approved. Then n3
dies and n1 loses its disk, so that `assume-lost n3` takes some sales back to their wait. Those then end the other way. A sale that disagrees
with its wallet must be listed. CONTROL=1 leaves n1 its disk."""
import collections
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, empty_disk, run, running, steady
from shoppers import each

SALES = range(60)


def end(n, approve):
    path, body = ("signals/approval", {}) if approve else ("cancel", None)
    return c.ask("POST", f"/v1/sagas/sale/s{n}/{path}", body)


def outcome(n):
    return c.saga(f"sale/s{n}")["status"], c.state(f"wallet/w{n}")["spent"]


def searching():
    return any("has not ended" in row["reason"] for row in c.listing("stalled"))


c = Cluster("Sales", javac("Sales.java"), nodes=4, options=["--shards", 8], jvm=QUICK_JVM)
each(lambda n: c.saga(f"sale/s{n}", {"wallet": f"w{n}"}), SALES)
need(until(lambda: set(each(outcome, SALES)) == {("running", 10)}, 20), "a sale did not debit")
time.sleep(3)
each(lambda n: c.call(f"wallet/other{n}/visit", {}), range(100))
need(steady(c), "the cluster is not steady")
c.kill(1, 15)
answers = each(lambda n: end(n, n % 2 == 0), SALES)
SOUND = {("completed", 10), ("compensated", 0)}
need(until(lambda: set(each(outcome, SALES)) == SOUND, 20), f"a sale did not end: {answers[:2]}")
time.sleep(2)
c.kill(2)
c.kill(0)
if not CONTROL:
    empty_disk(c, 0)
c.start(0)
c.start(1)
need(running(c), "a node did not start")
run(c, "assume-lost", "n3", "--confirm", "n3")
need(steady(c), "the shards did not go on")
run(c, "release-calls", "--same-course")
need(until(lambda: not searching(), 30), "the search did not end")
each(lambda n: end(n, n % 2 == 1), SALES)
until(lambda: all(status in ("completed", "compensated") for status, _ in each(outcome, SALES)), 10)
listed = {row["key"] for row in c.listing("stalled")}
unlisted = collections.Counter(outcome(n) for n in SALES if f"s{n}" not in listed)
print(dict(unlisted))
verdict(
    set(unlisted) <= SOUND,
    f"of {unlisted.total()} sales that are not listed, {unlisted['completed', 0]} completed with no debit, "
    f"and {unlisted['compensated', 10]} were compensated with their debit standing",
)
