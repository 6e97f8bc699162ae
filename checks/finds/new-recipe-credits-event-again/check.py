"""A payment is credited on 0.4.0, under the id that its manual gives. The program moves to this build and to its manual's id,
by the event's date as webhooks.md says. The provider repeats the event. It must be credited once. CONTROL=1 keeps the old id."""
import os
import time
from harness import CHECKOUT, CONTROL, Cluster, need, verdict
from hooks import pay
from operating import release
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.4.0")
after = compiled_for(CHECKOUT, "Shop.java", 1 if CONTROL else 2)
created = time.time()
jvm = [f"-DnewIdsFrom={int(created) + 3600}"]
c = Cluster("Shop", compiled_for(old, "Shop.java", 1), nodes=1, jvm=jvm, checkout=old)
need(pay(c, "ann", created) == 200, "0.4.0 did not deliver the event")
c.stop_all()
c.start_all(after)
time.sleep(5)
repeat, balance = pay(c, "ann", created), c.state("wallet/ann")["balance"]
verdict(balance == 100, f"the repeat got {repeat}, and a payment of 100 has credited {balance}")
