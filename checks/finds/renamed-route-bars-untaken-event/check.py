"""A payment's event gets 500, since the application sends it to a wrong key. One deploy only renames the route, and a later
one only mends the key. The provider tries after each. It fails unless the wallet is credited once.
With CONTROL=1 the route has its new name from the start."""
import time
from harness import CONTROL, Cluster, build, need, verdict


def post(route):
    time.sleep(3)
    return c.ask("POST", "/v1/webhooks/" + route, event)[0]


event = {"id": "evt_1", "created": int(time.time()), "amount": 100, "order": "ann"}
c = Cluster("Shop", build("Shop.java", 0 if CONTROL else 1), nodes=1)
c.call("wallet/eu-ann/open", {})
first = post("stripe" if CONTROL else "payments")
need(first == 500, f"the first try got {first}")
answers = []
for number in 2, 3:
    c.stop_all()
    c.start_all(build("Shop.java", number))
    answers.append(post("stripe"))
answers.append(post("stripe"))
balance = c.state("wallet/eu-ann")["balance"]
verdict(balance == 100, f"the provider's later tries got {answers}, and the wallet has {balance} of 100")
