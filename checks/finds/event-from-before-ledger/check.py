"""0.4.0 credits Ann's payment to her wallet, and a client uses a key that looks like those of two later events. The route is closed, Bob
pays, and the cluster is upgraded to a build that sends payments to sales. Ann's repeat must have no effect, and never get 2xx or 410.
Nor must Bob's event, until the time of the closing is declared: then it completes his sale. Cy pays after the upgrade, and waits for it too,
since 0.4.0 took events that were dated ahead.
"""

import os
import time
from harness import CHECKOUT, Cluster, need, until, verdict
from hooks import pay
from operating import release
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.4.0")
builds = [compiled_for(old, "Shop.java", 1), *(compiled_for(CHECKOUT, "Shop.java", n) for n in (2, 3))]
c = Cluster("Shop", builds[0], nodes=1, checkout=old)
for order in "ann", "bob":
    c.saga("sale/" + order, "book")
c.saga("sale/cy", "book")
for order in "bob", "cy":
    headers = {"Authorization": "Bearer " + c.file["token"], "Idempotency-Key": f"webhook:stripe:deposit:evt_{order}"}
    need(c.ask("POST", f"/v1/objects/wallet/{order}/deposit", {"amount": 1}, headers)[0] == 200, "a call failed")
time.sleep(3)
created = {"ann": int(time.time()) - 60, "bob": int(time.time()) - 20}
need(pay(c, "ann", created["ann"]) == 200, "0.4.0 did not deliver the event")


def answers_of(build):
    c.stop_all()
    c.start_all(build)
    need(until(lambda: pay(c, "ann", created["ann"]) not in (429, 503), 20), "the node does not decide")
    created.setdefault("cy", int(time.time()) + 1)
    time.sleep(1)
    return {order: pay(c, order, when) for order, when in created.items()}


undeclared = answers_of(builds[1])
c.jvm.append(f"-Ddrained={created['ann'] + 20}")
declared = answers_of(builds[2])
ends = {order: (c.saga("sale/" + order)["status"], c.state("wallet/" + order)["balance"]) for order in created}
verdict(
    undeclared == {"ann": 409, "bob": 409, "cy": 409}
    and declared == {"ann": 409, "bob": 200, "cy": 200}
    and ends == {"ann": ("running", 100), "bob": ("completed", 1), "cy": ("completed", 1)},
    f"the events got {undeclared}, and then {declared}; sales and wallets: {ends}",
)
