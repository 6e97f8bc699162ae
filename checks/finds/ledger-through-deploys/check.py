"""As ledger-through-restores, but nodes go back and forth, one at a time, between a build whose step charges by itself and one whose step
hands over. An operator looks up the calls that a deploy has stalled. The ledger must have each effect exactly once."""
import time
from harness import CHECKOUT, Cluster, need
from restoring import compiled_for
from market import Market

builds = [compiled_for(CHECKOUT, "../ledger-through-restores/Market.java", number) for number in (3, 4)]
market = Market(Cluster("Market", builds[0], options=Market.OPTIONS))
c = market.cluster
market.begin()
for classes in builds[1], builds[0], builds[1]:
    for node in range(3):
        time.sleep(2)
        c.kill(node)
        c.start(node, classes)
        need(c.wait_healthy(), "a node did not come back")
market.settle()
market.audit()
