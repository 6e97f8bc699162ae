"""Each invoice is paid twice: two payments of 100, whose events have different ids. The second comes after the saga
has completed, after it was cancelled, or before it is cancelled. There is no fault. Fails if money that got 200 is
in neither the saga's result nor the wallet, and nothing is listed. With CONTROL=1 the second payment is of 101."""
import hmac
import json
import time

from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Invoices", javac("Invoices.java"))
created = int(time.time())


def pay(order, number, amount):
    """Gives the amount that was acknowledged."""
    body = json.dumps({"id": f"pi_{order}_{number}", "created": created, "amount": amount, "order": order})
    now = int(time.time())
    signature = hmac.digest(b"whsec_a", f"{now}.{body}".encode(), "sha256").hex()
    status, _ = c.ask("POST", "/v1/webhooks/stripe", body.encode(), {"Stripe-Signature": f"t={now},v1={signature}"})
    return amount if status == 200 else 0


def cancel(order):
    c.ask("POST", f"/v1/sagas/invoice/{order}/cancel")
    need(until(lambda: c.saga("invoice/" + order)["status"] == "compensated", 20), order + " was not undone")


def found(order):
    return c.saga("invoice/" + order).get("result", {}).get("amount", 0) + c.state("wallet/" + order)["balance"]


paid = {}
for order in ("completed", "cancelled-between", "cancelled-after"):
    c.saga("invoice/" + order, order)
    paid[order] = pay(order, 1, 100)
    need(paid[order], order + " did not take its first payment")
    if order == "cancelled-between":
        cancel(order)
    paid[order] += pay(order, 2, 101 if CONTROL else 100)
    if order == "cancelled-after":
        cancel(order)
until(lambda: all(found(order) == paid[order] for order in paid), 10)
stalled = c.listing("stalled")
wrong = [order for order in paid if found(order) != paid[order] and order not in json.dumps(stalled)]
verdict(
    not wrong,
    f"{len(wrong)} of {len(paid)} invoices have money unaccounted for, and {len(stalled)} are listed: "
    + ", ".join(f"{order} has {found(order)} of {paid[order]}" for order in paid),
)
