"""A sale of the manual's webhook times out. Its payment first comes after the `retention`, as a bank transfer does days later. The manual
says that `orElse` is delivered if a signal comes too late for its saga. It fails if no repeat of the event credits the wallet, and nothing
is listed. With CONTROL=1 the payment comes just after the time-out."""
import time
import hooks
from harness import CONTROL, need, until, verdict

cluster = hooks.start("--retention", "15s")
need(cluster.saga("sale/s1", "a rope", 10)["status"] == "compensated", "the sale did not time out")
if not CONTROL:
    need(until(lambda: cluster.ask("GET", "/v1/sagas/sale/s1")[0] == 410, 90, 1), "the sale did not expire")

created, answers = time.time(), []
for _ in range(3):
    answers.append(hooks.pay(cluster, "s1", created))
    time.sleep(2)
balance, listed = cluster.state("wallet/s1")["balance"], cluster.listing("stalled")
print(*[line for i in range(cluster.n) for line in cluster.log(i).splitlines() if "did not take" in line][:1])
verdict(
    balance == 100 or listed,
    f"the provider got {answers}, the wallet has {balance} of 100, and {len(listed)} entries are listed",
)
