"""After a backup a customer becomes a member, and so her order skips its fee and pays its seller. The cluster is restored, without
her membership, and she repeats the order. The fee's call is listed. An operator rightly finds that it was never made, and has it made.
The seller must not be paid again; being listed is right. CONTROL=1: the operator takes the fee by hand, and records it as applied."""
import time
from harness import BASE, CONTROL, Cluster, javac, need, until, verdict
from restoring import Provider, back_up, lose_and_restore, operate, resolve, stalled_calls

provider = Provider(lifetime=10)
c = Cluster("Market", javac("Market.java"), nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
order = {"customer": "ada", "sellers": ["seller"]}
backup = back_up(c)
need(c.call("customer/ada/join", {})[0] == 200, "she could not join")
need(c.saga("order/17", order, wait=20).get("status") == "completed", "the order did not complete")
time.sleep(10)

lose_and_restore(c, backup)
operate(c, "release-calls", "--same-course")
c.saga("order/17", order)
listed = until(lambda: stalled_calls(c), 20)
need(listed and not provider.keys("fee"), "the fee's call was not listed")
print(listed[0]["reason"])
rc, said = resolve(
    c, listed[0], *(["--applied", "--result", '"by-hand"'] if CONTROL else ["--not-applied", "--repeat"])
)
need(rc == 0, said)
time.sleep(5)
paid = provider.keys("seller")
verdict(len(paid) == 1, f"the seller was paid under {paid}; the order is {c.saga('order/17')}")
