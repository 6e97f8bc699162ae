"""A webhook credits a payment. The next build only sends such events to another wallet. Fails unless the provider's
repeat gets 200 and has no effect. With CONTROL=1 that build also adds an unrelated type of object."""

import time

from harness import CONTROL, Cluster, build, need, verdict

c = Cluster("Shop", build("Shop.java", 1), nodes=1)
time.sleep(3)  # The cluster agrees on its format.
event = {"id": "pi_1", "created": int(time.time()), "amount": 100}
need(c.ask("POST", "/v1/webhooks/stripe", event)[0] == 200, "the event was not delivered")
c.stop_all()
c.start_all(build("Shop.java", 3 if CONTROL else 2))
status, body = c.ask("POST", "/v1/webhooks/stripe", event)
states = [c.state("wallet/" + key) for key in ("old", "new")]
total = sum(state["balance"] for state in states if isinstance(state, dict))
verdict(status == 200 and total == 100, f"the repeat got {status} with {body}, and the wallets have {total}")
