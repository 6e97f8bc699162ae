"""As refused-resend-passes-conflict, but the provider says "in progress" with 422, as Adyen may. The saga must not end
compensated with the charge standing. With CONTROL=1 the gateway lets the resend through."""
import os
from harness import BASE, CONTROL, HERE, TMP, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM

charges, refunds = [], set()


def answer(path, key, body):
    if path == "/refunds":
        refunds.add(key)
        return 200, {}
    charges.append(key)
    return {1: 422, 2: 200 if CONTROL else 403}.get(len(charges), 200), {}


serve(answer)
with open(TMP + "/Orders.java", "w") as source:
    source.write(open(os.path.join(HERE, "../refused-resend-passes-conflict/Orders.java")).read().replace("409", "422"))
c = Cluster("Orders", javac(source.name), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
c.saga("order/o1", CONTROL)
until(lambda: c.saga("order/o1")["status"] in ("completed", "compensated"), 15)
need(charges, "the card was never charged")
status, standing = c.saga("order/o1")["status"], len(set(charges)) - len(refunds)
right = {"completed": standing == 1, "compensated": standing == 0}.get(status, bool(c.listing("stalled")))
verdict(right, f"the order is {status} with {standing} charges standing")
