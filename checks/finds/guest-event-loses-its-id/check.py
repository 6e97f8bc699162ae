"""A guest's payment completes a sale. Its delivery has a fallback with an id, but no wallet to send that to. The next build gives
guests a wallet and changes the signal's value, and the provider repeats the event. No wallet may get the payment too.
CONTROL=1 has a customer pay, through the same builds."""

import time

from harness import CONTROL, Cluster, build, need, until, verdict

event = {"id": "pi_1", "created": int(time.time()), "amount": 100, "order": "o1"}
if CONTROL:
    event["customer"] = "ann"
c = Cluster("Shop", build("Shop.java", 1), nodes=1)
c.saga("sale/o1", "a ticket")
need(c.ask("POST", "/v1/webhooks/pay", event)[0] == 200, "the event was not taken")
need(until(lambda: c.saga("sale/o1")["status"] == "completed", 10), "the sale did not complete")
c.stop_all()
c.start_all(build("Shop.java", 2))
repeat = c.ask("POST", "/v1/webhooks/pay", event)[0]
credited = sum(c.state("wallet/" + key)["balance"] for key in ("ann", "guests"))
verdict(credited == 0, f"a payment completed its sale; its repeat got {repeat}, and credited {credited} to a wallet")
