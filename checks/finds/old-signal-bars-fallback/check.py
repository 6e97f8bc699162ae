"""Two sales are paid through the manual's webhook. One is shipped more than a retention later, and the other at once,
and is then purged. Just after each has completed, it gets another payment. Fails unless that goes to the wallet.
With CONTROL=1 both are shipped at once, and neither is purged."""
import hmac
import json
import time

from harness import CONTROL, Cluster, javac, need, until, verdict

RETENTION = 15
c = Cluster("Orders", javac("Orders.java"), options=["--retention", f"{RETENTION}s"])


def pay(order, number):
    now = int(time.time())
    body = json.dumps({"id": f"pi_{order}_{number}", "created": now, "amount": 100, "order": order})
    signature = hmac.digest(b"whsec_a", f"{now}.{body}".encode(), "sha256").hex()
    return c.ask("POST", "/v1/webhooks/stripe", body.encode(), {"Stripe-Signature": f"t={now},v1={signature}"})


seen = {}
for order in ("purged", "slow"):
    sale = "sale/" + order
    c.saga(sale, order)
    need(pay(order, 1)[0] == 200, order + " did not take its payment")
    if order == "slow" and not CONTROL:
        time.sleep(RETENTION + 3)
    need(c.ask("POST", f"/v1/sagas/{sale}/signals/shipped", "parcel")[0] == 200, order + " was not shipped")
    if order == "purged" and not CONTROL:
        need(c.ask("POST", f"/v1/admin/purge/{sale}")[0] == 200, "the sale was not purged")
    status, answer = pay(order, 2)
    print(order, status, answer)
    until(lambda: c.state("wallet/" + order)["balance"], 2)
    need(c.saga(sale).get("status") == "completed", order + " can't be read as completed")
    seen[order] = status, c.state("wallet/" + order)["balance"]
verdict(
    all(each == (200, 100) for each in seen.values()),
    "; ".join(f"the {order} sale's second payment got {s}, and its wallet has {n}" for order, (s, n) in seen.items()),
)
