"""A handler's signal of 500 came before its saga, so it is kept as refused. With no saga running, the next build adds a
step to the plan, and renames the signal's field. The saga is started, and the operator retries the signal. It fails if
the upgrade goes ahead, and the sum is not credited. With CONTROL=1 no step is added."""
import atexit
from harness import CONTROL, Cluster, build, need, skald, until, verdict

c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
c.call("wallet/ann/pay", {"order": "o1"})
need(until(lambda: c.listing("stalled"), 10), "the signal is not listed")
code, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", 3 if CONTROL else 2), "--timeout", 45)
if code:
    need("not deployed" in said, said[-300:])
    verdict(True, "the upgrade was refused: " + said.splitlines()[-1][:200])
c.saga("order/o1", {})
c.ask("POST", "/v1/admin/retry/order/o1")
stalled = c.saga("order/o1", {}, wait=5).get("stalled")
until(lambda: c.saga("order/o1")["status"] != "running", 40)
status, taken = c.saga("order/o1")["status"], c.state("till/main")["taken"]
verdict(
    taken == 500,
    f"the upgrade went ahead; the saga is {status}, the till took {taken} of 500, and {len(c.listing('stalled'))} items"
    f" are listed; before, it was stalled by: {stalled}",
)
