"""On 0.4.0, an application with a migration answers a call with a map of Objects, which could hide a migrated record. Fails unless
this checkout refuses to start it, with the mend, and gives the repeat its first answer once the map's values are declared."""

from harness import Cluster, build, need, until, verdict
from operating import QUICK_JVM, RELEASES
from restoring import compiled_for, earlier_release

old = earlier_release(RELEASES["0.4.0"])
c = Cluster("Wallets", compiled_for(old, "Wallets.java", 1), nodes=1, jvm=QUICK_JVM, checkout=old)
first = c.call("wallet/ada/credit", {"amount": 5}, "credit-1")
need(first == (200, {"balance": 5}), f"the call got {first}")
c.stop_all()
c.start(0, build("Wallets.java", 1))
if not (until(lambda: not c.alive(), 60) and "Wallet$Credit has an Object" in c.log(0)):
    verdict(False, "the open result was not refused: " + c.log(0)[-300:])
c.start_all(build("Wallets.java", 2))
again = c.call("wallet/ada/credit", {"amount": 5}, "credit-1")
verdict(again == first, f"the repeat got {again[0]} {again[1]}")
