"""A bank refuses a final step's key for good, and takes a second over each answer. An operator asks for a new key while an attempt
is under way. It fails unless that is recorded, at a second look if need be. With CONTROL=1 the operator asks between attempts."""
import time
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict

keys, answered = [], []


def bank(path, key, body):
    keys.append(key)
    time.sleep(1)
    answered.append(key)
    return 402 if key == keys[0] else 200, {}


serve(bank)
c = Cluster("Shop", javac("Shop.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"])
c.saga("checkout/c1", {})
need(until(lambda: c.listing("stalled"), 20), "the step is not listed")
path = "/v1/admin/resolve/checkout/c1/" + c.listing("stalled")[0]["call"]
need(until(lambda: len(answered if CONTROL else keys) >= 6, 60, 0.01), "the step was not repeated")
time.sleep(0.2)
finding = {"applied": False, "newKey": True}
status, body = c.ask("POST", path, finding)
if "--after-attempt" in body.get("detail", ""):
    status, body = c.ask("POST", path, {**finding, "afterAttempt": int(body["detail"].split()[-1])})
done = until(lambda: c.saga("checkout/c1")["status"] == "completed", 5)
verdict(done, f"the operator got {status} {body.get('detail', '')}, and the saga is {c.saga('checkout/c1')['status']}")
