"""Runs the Stripe webhook of release 0.4.0's manual. Stripe reports one payment in two events with different ids, and
the first completes the sale. Fails if the wallet gets the money too. CONTROL=1 sends one event twice instead."""
import hmac
import json
import time

from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Shop", javac("Shop.java"), nodes=1)
c.saga("sale/o1", "a ticket")
now = int(time.time())
payment = {"id": "pi_1", "amount": 100, "metadata": {"order": "o1", "customer": "ann"}}
answers = []
for event in ("evt_1", "evt_1" if CONTROL else "evt_2"):
    body = json.dumps({"id": event, "type": "payment_intent.succeeded", "created": now, "data": {"object": payment}})
    signature = hmac.digest(b"whsec_a", f"{now}.{body}".encode(), "sha256").hex()
    headers = {"Stripe-Signature": f"t={now},v1={signature}"}
    answers.append(c.ask("POST", "/v1/webhooks/stripe", body.encode(), headers)[0])
    need(until(lambda: c.saga("sale/o1")["status"] == "completed", 20), "the sale did not complete")
balance = c.state("wallet/ann")["balance"]
verdict(balance == 0, f"one payment of 100 completed its sale, and left {balance} in the wallet; the events got {answers}")
