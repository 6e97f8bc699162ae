"""A cluster of 0.6.0 rolls to this build, while a provider posts payments, dated two days ago, and repeats earlier ones to any node.
No event may be turned down, and each must be credited once. OLD may name a built checkout of 0.6.0."""

import hmac
import json
import os
import random
import threading
import time
from harness import CHECKOUT, Cluster, need, until, verdict
from hooks import compiled
from operating import release, run

old = os.environ.get("OLD") or release("0.6.0")
c = Cluster("Hooks", compiled(old), checkout=old)
created, delivered, turned_down, rolled = int(time.time()) - 2 * 86400, [], [], threading.Event()


def post(event):
    body, now = json.dumps({"id": f"evt_{event}", "created": created, "amount": 1, "order": "top-up"}), int(time.time())
    signature = hmac.digest(b"whsec_a", f"{now}.{body}".encode(), "sha256").hex()
    headers = {"Stripe-Signature": f"t={now},v1={signature}"}
    status = c.ask("POST", "/v1/webhooks/stripe", body.encode(), headers)[0]
    if status != 200:
        turned_down.append(status)
    return status == 200


def provide():
    while not rolled.is_set():
        if until(lambda: post(len(delivered)), 60):
            delivered.append(len(delivered))
            post(random.choice(delivered))
        time.sleep(0.02)


provider = threading.Thread(target=provide, daemon=True)
provider.start()
need(until(lambda: len(delivered) > 20, 30), "0.6.0 delivers nothing")
run(c, "upgrade", "--classpath", compiled(CHECKOUT))
for node in range(c.n):
    c.kill(node, 15)
    c.start(node)
    need(c.wait_healthy(), "a node did not come back")
    time.sleep(1)
need(until(lambda: c.ask("GET", "/v1/admin/builds")[1]["format"] > 6, 30), "the format stayed at 6")
rolled.set()
provider.join()
repeated = all(until(lambda event=event: post(event), 10) for event in delivered)
balance = c.state("wallet/top-up")["balance"]
verdict(
    repeated and not turned_down and balance == len(delivered),
    f"{len(delivered)} payments of 1 left {balance}; turned down: {turned_down}",
)
