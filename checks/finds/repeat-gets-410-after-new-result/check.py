"""A deposit is applied under a key. The next build has that handler answer with the wallet, and adds no migration,
though the wallet has had one all along. Fails unless the repeat gets 200, as on 0.4.0, with no second effect.
With CONTROL=1 the wallet has never had a migration."""

from harness import CONTROL, Cluster, build, need, verdict
from operating import QUICK_JVM

c = Cluster("Wallets", build("Wallets.java", 3 if CONTROL else 1), nodes=1, jvm=QUICK_JVM)
need(c.call("wallet/ada/deposit", {"cents": 500}, key="pay-1")[0] == 200, "the deposit failed")
c.stop_all()
c.start_all(build("Wallets.java", 4 if CONTROL else 2))
status, answer = c.call("wallet/ada/deposit", {"cents": 500}, key="pay-1")
verdict(status == 200 and c.state("wallet/ada") == {"cents": 500}, f"the repeat got {status}: {answer}")
