"""On 0.3.0 (OLD may name its built checkout), a program that already has a migration of its receipts answers a call and
ends a saga, each with 2500 cents. After the upgrade of Skald, the call is repeated on the unchanged program. The saga is
read once its plan declares its result. Fails unless each gives 2500 or 410. CONTROL=1: both begin on this checkout."""

import json
import time

from harness import CHECKOUT, CONTROL, Cluster, need, verdict
from operating import RELEASES
from restoring import compiled_for, earlier_release, operate

RECEIPT = {"amount": 2500}


def upgrade(number):
    c.stop_all()
    operate(c, "upgrade", "--classpath", compiled_for(CHECKOUT, "Shop.java", number))
    c.file = json.load(open(c.dir + "/cluster.json"))
    c.start_all()


def pay():
    return c.call("till/t/pay", {"cents": 2500}, key="k")


old = CHECKOUT if CONTROL else earlier_release(RELEASES["0.3.0"])
c = Cluster("Shop", compiled_for(old, "Shop.java", 1), nodes=1, checkout=old)
time.sleep(3)  # The cluster agrees on its format.
need(pay() == (200, RECEIPT), f"the call gave {pay()}")
need(c.saga("sale/s", 2500, wait=10).get("result") == RECEIPT, "the saga did not complete")
upgrade(1)
answers = {"the repeat": pay(), "the undeclared saga": c.ask("GET", "/v1/sagas/sale/s")}
upgrade(2)
answers["the declared saga"] = c.ask("GET", "/v1/sagas/sale/s")
wrong = [
    f"{what} gives {status} with {body.get('result', body)}"
    for what, (status, body) in answers.items()
    if status != 410 and body.get("result", body) != RECEIPT
]
verdict(not wrong, "each receipt was for 2500 cents; " + (", and ".join(wrong) or "none has changed"))
