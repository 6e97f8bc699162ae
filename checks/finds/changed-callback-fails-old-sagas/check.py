"""A handler has started a saga with a callback. The next build keeps that plan as it is, adds another whose result is a
class with one more optional field, and has the callback take that class. It fails if the upgrade goes ahead, and the old
saga can't then complete. With CONTROL=1 the callback keeps its class."""
import atexit
from harness import CONTROL, Cluster, build, need, skald, until, verdict

c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
c.call("customer/ann/buy", {})
need(until(lambda: c.saga("checkout/ann").get("step") == "approved", 10), "the saga did not start")
code, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", 3 if CONTROL else 2), "--timeout", 45)
if code:
    need("not deployed" in said, said[-300:])
    verdict(True, "the upgrade was refused")
need(c.ask("POST", "/v1/sagas/checkout/ann/signals/approved")[0] == 200, "the signal was not taken")
heard = until(lambda: c.state("customer/ann")["heard"], 15)
verdict(
    "r1" in heard,
    f"the upgrade went ahead, the customer has {c.state('customer/ann')}, and the saga is {c.saga('checkout/ann')}",
)
