"""A provider repeats each payment's event to every node, while its sale runs, after it has completed or been undone, and after a purge
and a restart. The signal holds a `Map.copyOf` and a `Set.copyOf`, whose order differs between JVMs. Fails if a payment that its sale has
used also reaches the wallet, if a bad or stale signature gets anything but 401, or if Stripe's other kinds of event are not ignored.
CONTROL=1 gives the map and the set one item."""
import base64
import hmac
import json
import time

from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, run

c = Cluster("Desk", javac("Desk.java"), jvm=QUICK_JVM)
wrong = []


def event(name, kind, subject):
    return json.dumps({"id": name, "type": kind, "created": int(time.time()), "data": {"object": subject}, "x": [1]})


def payment(order):
    metadata = {"order": order} | ({} if CONTROL else {name: "é" for name in ("shop", "till", "coupon", "gift", "a")})
    return event("evt_" + order, "payment_intent.succeeded", {"id": "pi", "amount": 100, "metadata": metadata})


def post(node, body, route="stripe", secret=None, age=0):
    now = int(time.time()) - age
    if route == "stripe":
        signature = hmac.digest(secret or b"whsec_new", f"{now}.{body}".encode(), "sha256").hex()
        headers = {"Stripe-Signature": f"t={now},v1=00,v1={signature},v0=11"}
    else:
        signature = base64.b64encode(hmac.digest(secret or b"secret", f"m.{now}.{body}".encode(), "sha256")).decode()
        headers = {"Webhook-Id": "m", "Webhook-Timestamp": str(now), "Webhook-Signature": "v1a,AA v1," + signature}
    for _ in range(50):
        status, _ = c.once(node, "POST", "/v1/webhooks/" + route, body.encode(), headers | {"Authorization": ""})
        if status not in (0, 429, 503):
            break
        time.sleep(0.2)
    return status


def expect(what, got, *allowed):
    if got not in allowed:
        wrong.append(f"{what}: {got}")


def repeat(order, when, balance, *other_statuses):
    for node in range(3):
        expect(f"a repeat for {order} {when}", post(node, payments[order]), 200, *other_statuses)
    expect(f"the wallet of {order} {when}", c.state("wallet/" + order)["balance"], balance)


payments = {order: payment(order) for order in ("packed", "undone", "late")}
for order in payments:
    c.saga("sale/" + order, "")
for route in ("stripe", "standard"):
    for flaw in ({"secret": b"other"}, {"age": 310}, {"age": -310}):
        expect(f"{route} with {flaw}", post(0, payments["late"], route, **flaw), 401)
    for subject in ({"id": "cus_1", "metadata": {}}, {"available": []}, {"id": "src_1", "amount": None}):
        expect(f"another kind of event, about {subject}", post(0, event("evt", "other.kind", subject), route), 200)
expect("the sale after bad signatures", c.saga("sale/late").get("step"), "paid")

c.ask("POST", "/v1/sagas/sale/late/cancel")
balances = {"packed": 0, "undone": 0, "late": 100}
for order, balance in balances.items():
    repeat(order, "at first", balance)
c.ask("POST", "/v1/sagas/sale/packed/signals/packed", "box")
c.ask("POST", "/v1/sagas/sale/undone/cancel")
balances["undone"] = 100  # It has applied no step, so its fallback is sent.
need(until(lambda: all(c.saga("sale/" + order)["status"].endswith("ed") for order in payments), 20), "no end")
for order, balance in balances.items():
    repeat(order, "after its end", balance)
    run(c, "purge", "sale/" + order)
    repeat(order, "after a purge", balance, 410)
c.stop_all()
c.start_all()
for order, balance in balances.items():
    repeat(order, "after a restart", balance, 410)
print("\n".join(wrong))
verdict(not wrong, f"{len(wrong)} faults {wrong[:4]}")
