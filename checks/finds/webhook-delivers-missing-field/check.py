"""A provider posts two events that each lack a string, which the webhook passes on in a field that is neither @Nullable
nor Optional. Release 0.4.0 refuses both, as it would a client. Fails if the sale ships with no payment, or the
customer's card is replaced by null. With CONTROL=1 the events have those strings."""

import time

from harness import CONTROL, Cluster, javac, need, verdict
from operating import QUICK_JVM

c = Cluster("Sales", javac("Sales.java"), nodes=1, jvm=QUICK_JVM)
c.saga("sale/x", {})
need(c.call("customer/x/setCard", {"card": "visa"})[0] == 200, "the card was not set")
need(c.call("customer/x/setCard", {"card": None})[0] == 400, "a client may send null")
event = {"created": int(time.time()), "subject": "x"} | ({"payment": "pi_1", "card": "amex"} if CONTROL else {})
answers = [c.ask("POST", "/v1/webhooks/bank", event | {"type": kind})[0] for kind in ("paid", "card")]
sale, order, card = c.saga("sale/x", {}, wait=2)["status"], c.state("order/x"), c.state("customer/x")["card"]
verdict(
    order["payment"] is not None and card is not None,
    f"the events got {answers}; the sale is {sale}, its order is {order}, and the card is {card}",
)
