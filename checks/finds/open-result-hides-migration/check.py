"""On 0.4.0, an application with a migration answers a call with a map of Objects, which could hide a migrated record. Fails unless
this checkout runs it unchanged, refuses that call's repeat with its first answer, and gives that answer once the map's values are declared."""

from harness import Cluster, build, need, verdict
from operating import QUICK_JVM, RELEASES
from restoring import compiled_for, earlier_release

old = earlier_release(RELEASES["0.4.0"])
c = Cluster("Wallets", compiled_for(old, "Wallets.java", 1), nodes=1, jvm=QUICK_JVM, checkout=old)
first = c.call("wallet/ada/credit", {"amount": 5}, "credit-1")
need(first == (200, {"balance": 5}), f"the call got {first}")
c.stop_all()
c.start_all(build("Wallets.java", 1))
status, problem = c.call("wallet/ada/credit", {"amount": 5}, "credit-1")
if status != 410 or '{"balance":5}' not in problem["detail"]:
    verdict(False, f"the open result's repeat got {status} {problem}")
later = [c.call("wallet/ada/credit", {"amount": 1}, "credit-2") for _ in range(2)]
if later != [(200, {"balance": 6})] * 2:
    verdict(False, f"a new call and its repeat got {later}")
c.stop_all()
c.start_all(build("Wallets.java", 2))
again = c.call("wallet/ada/credit", {"amount": 5}, "credit-1")
verdict(again == first, f"the repeat got {again[0]} {again[1]}")
