"""A call's receipt has a price of 25, and a discount of 5 that answers hide. A deploy migrates receipts to what was paid,
and the call is repeated. Fails unless the repeat gives 20, or 410, or the first answer. CONTROL=1 shows the discount."""

from harness import CONTROL, Cluster, build, need, verdict

c = Cluster("Till", build("Till.java", 3 if CONTROL else 1), nodes=1)
first = c.call("wallet/ada/pay", {}, key="k")
need(first[0] == 200, "the call failed")
c.stop_all()
c.start_all(build("Till.java", 4 if CONTROL else 2))
repeat = c.call("wallet/ada/pay", {}, key="k")
verdict(
    repeat[0] == 410 or repeat in (first, (200, {"paid": 20})),
    f"the wallet has {c.state('wallet/ada')}, and the repeat gives {repeat}",
)
