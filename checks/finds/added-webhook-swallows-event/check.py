"""A deploy adds a second webhook. In mid-roll its provider posts event 1001 to a new node, and the first provider posts its
own event 1001, for another customer, to an old node. If that gets 200, it must be credited. CONTROL=1 posts both to the new node."""
import hmac
import json
import signal
import time
from harness import CONTROL, Cluster, build, need, until, verdict

two = build("Shop.java", 2)
c = Cluster("Shop", build("Shop.java", 1))
c.kill(0, signal.SIGTERM)
c.start(0, two)
need(c.wait_healthy(), "the first node did not come back")


def post(node, route, customer):
    now = int(time.time())
    body = json.dumps({"id": "1001", "created": now, "amount": 100, "customer": customer})
    headers = {"Stripe-Signature": f"t={now},v1=" + hmac.digest(b"whsec_a", f"{now}.{body}".encode(), "sha256").hex()}

    def once():
        got = c.once(node, "POST", "/v1/webhooks/" + route, body.encode(), headers)
        return got[0] not in (0, 429, 503) and got

    return until(once, 10) or (503, "put off")


need(post(0, "vouchers", "ann")[0] == 200, "the new webhook did not deliver")
status, said = post(0 if CONTROL else 1, "bank", "bob")
balance = c.state("wallet/bob")["balance"]
verdict(status != 200 or balance == 100, f"the bank got {status} {said}, and its customer has {balance}")
