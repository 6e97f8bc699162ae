"""Clients buy through sagas, handlers and callbacks, whose calls are named or not, while the provider loses requests and answers.
Nodes are killed and wiped, shards split, and the cluster is restored three times, also from backups of a recovering cluster.
After each restore the clients repeat everything, and an operator looks up each listed call by what it does. In the end the provider's
ledger must have each effect exactly once, and a refund for exactly those of undone orders. SEED chooses the faults."""
from harness import Cluster, build
from restoring import back_up, lose_and_restore, operate
from market import Market

market = Market(Cluster("Market", build("Market.java", 4), options=Market.OPTIONS))
c = market.cluster
backups = []
for round_ in range(3):
    market.begin()
    market.upset()
    backups.append(back_up(c))
    if round_ and market.dice.random() < 0.5:
        market.settle()
        operate(c, "end-recovery")
        market.begin()
        backups[-1] = back_up(c) if market.dice.random() < 0.5 else backups[-1]
    market.upset()
    market.stop()
    lose_and_restore(c, market.dice.choice(backups[-2:]))
    market.repeat_all()
    operate(c, "release-calls", "--same-course")
market.settle()
market.audit()
