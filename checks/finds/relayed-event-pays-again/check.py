"""On 0.4.0 a client delivers a provider's event, as its manual allows: the same call, under the key that it documents. The provider's
own copy then gets 200 and pays nothing. Nor may its repeat after the upgrade. CONTROL=1 leaves the client's call out."""
import time
import hooks
from harness import CONTROL, need, verdict

c = hooks.start_on_format_4()
created = time.time()
if not CONTROL:
    headers = {"Authorization": "Bearer " + c.file["token"], "Idempotency-Key": "webhook:stripe:deposit:evt_top-up"}
    need(c.ask("POST", "/v1/objects/wallet/top-up/deposit", {"amount": 100}, headers)[0] == 200, "the call failed")
need(hooks.pay(c, "top-up", created) == 200, "0.4.0 refused the event")
need(c.state("wallet/top-up")["balance"] == 100, "0.4.0 did not pay once")
hooks.upgrade(c)
status = hooks.pay(c, "top-up", created)
balance = c.state("wallet/top-up")["balance"]
verdict((status, balance) == (200, 100), f"the repeat of a payment of 100 got {status}, and the wallet has {balance}")
