"""Release 0.4.0 credits a payment. The build that brings the next release renames the webhook, and declares that.
The provider repeats the event to the first node that has been upgraded. Fails if the wallet gets the payment twice.
With CONTROL=1 the repeat comes once all three nodes are upgraded."""
import os
import signal
import time

from harness import CHECKOUT, CONTROL, Cluster, need, until, verdict
from operating import release
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.4.0")
before, after = compiled_for(old, "Shop.java", 1), compiled_for(CHECKOUT, "Shop.java", 2)
c = Cluster("Shop", before, checkout=old)
event = {"id": "pi_1", "created": int(time.time()), "amount": 100}
need(c.ask("POST", "/v1/webhooks/payments", event)[0] == 200, "0.4.0 did not deliver the event")
for node in range(3 if CONTROL else 1):
    c.kill(node, signal.SIGTERM)
    c.start(node, after)
    need(c.wait_healthy(), "an upgraded node is not healthy")
time.sleep(5)
answers = []


def answered():
    answers.append(c.once(0, "POST", "/v1/webhooks/stripe", event)[0])
    return answers[-1] not in (0, 429, 503)


until(answered, 10)
balance = c.state("wallet/ann")["balance"]
verdict(balance == 100, f"the repeat of a payment of 100 got {answers[-1]}, and the wallet has {balance}")
