"""Build 2 migrates a state from euros to cents. That state's record is also a running saga's result of a step, and lies inside another state.
The build may be refused, or migrate those too. It fails if an old amount in euros is read as cents."""
import atexit
from harness import Cluster, build, need, skald, until, verdict

c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
c.call("wallet/ada/deposit", {"euros": 50})
c.call("family/ada/open", {"euros": 50})
c.saga("close/one", {"wallet": "ada"})
need(until(lambda: c.state("wallet/ada") == {"balance": 0}, 10), "the step was not applied")
rc, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", 2))
if rc:
    verdict("Wallet" in said, "the build was refused: " + said[-400:])
c.ask("POST", "/v1/sagas/close/one/cancel")
need(until(lambda: c.saga("close/one")["status"] == "compensated", 20), "the saga was not undone")
cents = c.state("wallet/ada")["balance"], c.state("family/ada")["wallets"][0]["balance"]
verdict(cents == (5000, 5000), f"50 euros became {cents[0]} cents after the undo, and {cents[1]} in the other state")
