"""A provider keeps a key for 60 s from when it first sees it. It fails a payout until that stops at 54 s, and an operator, who rightly finds
it not applied, has it repeated. The provider applies the repeat, but its answers are lost until after the 60 s. The payout must not be made
twice; a refusal of the repeat, or a second stop, is right. CONTROL=1: the operator waits until the key has been forgotten."""
import threading
import time
from harness import BASE, CONTROL, Cluster, javac, need, serve, skald, until, verdict
from restoring import resolve, stalled_calls

first_seen, applied, mended = {}, {}, threading.Event()


def answer(path, key, body):
    if time.time() - first_seen.setdefault(key, time.time()) > 60:
        first_seen[key] = time.time()
    if mended.is_set():
        applied.setdefault((key, first_seen[key]), round(time.time() - began))
    return (200, {}) if time.time() - began > 62 else (500, {})


serve(answer)
source = "../used-name-repeated-by-resolve/Payouts.java"
c = Cluster("Payouts", javac(source), nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
began = time.time()
need(c.call("seller/ada/payOut", {"ref": "order-17"})[0] == 200, "the request failed")
time.sleep(began + (62 if CONTROL else 54.5) - time.time())
row = stalled_calls(c)[0]
print(skald("retry", "seller/ada", "--dir", c.dir)[1])
mended.set()
print(resolve(c, row, "--not-applied", "--repeat")[1])
until(lambda: not stalled_calls(c) and time.time() - began > 63, 25)
verdict(len(applied) <= 1, f"the payout was applied at {list(applied.values())} s")
