"""An application with an old migration of a state moves from 0.4.0 to this checkout, unchanged. A call that gave a free-form map
is then repeated. Fails unless it gets its first answer. With CONTROL=1 the cluster begins on this checkout."""

from harness import CHECKOUT, CONTROL, Cluster, build, need, verdict
from operating import QUICK_JVM, RELEASES
from restoring import compiled_for, earlier_release

old = CHECKOUT if CONTROL else earlier_release(RELEASES["0.4.0"])
c = Cluster("Wallets", compiled_for(old, "Wallets.java", 1), nodes=1, jvm=QUICK_JVM, checkout=old)
first = c.call("wallet/ada/credit", {"amount": 5}, "credit-1")
need(first == (200, {"balance": 5}), f"the call got {first}")
c.stop_all()
c.start_all(build("Wallets.java", 1))
again = c.call("wallet/ada/credit", {"amount": 5}, "credit-1")
verdict(again == first, f"the repeat got {again[0]} {again[1]}")
