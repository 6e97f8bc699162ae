"""Release 0.3.0 (OLD may name its built checkout) runs a build whose state has a migration from euros to cents. A running saga holds that
record, in cents, as a step's result. After the upgrade of Skald the saga is undone. The node may refuse the build, or the undo may wait.
It fails if the refund is migrated a second time."""
import json
from harness import CHECKOUT, Cluster, need, until, verdict
from restoring import compiled_for, earlier_release, operate

old = earlier_release("2f0a96ce")
c = Cluster("Shop", compiled_for(old, "Shop.java", 2), nodes=1, checkout=old)
c.call("wallet/ada/deposit", {"euros": 50})
c.saga("close/one", {"wallet": "ada"})
need(until(lambda: c.state("wallet/ada") == {"balance": 0}, 10), "the step was not applied")
c.kill(0)
operate(c, "upgrade", "--classpath", compiled_for(CHECKOUT, "Shop.java", 2))
c.file = json.load(open(c.dir + "/cluster.json"))
c.start(0)
until(lambda: not c.alive() or c.healthy(0), 90)
if not c.alive():
    verdict("Wallet" in c.log(0), "the node refused to start: " + c.log(0)[-300:])
c.ask("POST", "/v1/sagas/close/one/cancel")
if not until(lambda: c.saga("close/one")["status"] == "compensated", 20):
    verdict(bool(c.listing("stalled")), f"the undo waits: {c.listing('stalled')}")
cents = c.state("wallet/ada")["balance"]
verdict(cents == 5000, f"5000 cents came back as {cents}")
