"""Clients start 150 checkouts a second, and repeat a refused one about every second for 10 s. The provider answers 503
for 25 s, and one node is killed 2 s before it heals. The manual allows it twice its usual rate afterwards. It fails if a
second has over 2.5 times as many calls. CONTROL=1 kills no node."""
import bisect
import itertools
import queue
import random
import threading
import time
from harness import CONTROL, Cluster, need, serve, verdict
from shoppers import PROVIDER

RATE, arrivals, due, failing = 150, [], queue.PriorityQueue(), False
CART = {"walletAmount": 1, "cardAmount": 100, "card": "ok", "address": {"country": "GB"}}


def provider(path, key, body):
    arrivals.append(time.time())
    return (503, {}) if failing else (200, {"id": key})


def check_out(n):
    cart = {"customer": f"w{n % 100}", "lines": [{"sku": f"s{n % 100}", "quantity": 1}], **CART}
    return c.once(random.choice(c.alive() or [0]), "PUT", f"/v1/sagas/checkout/o{n}", cart, timeout=5)[0] in (200, 202)


def client():
    while True:
        at, first, n = due.get()
        if at > time.time():
            due.put((at, first, n))
            time.sleep(0.02)
        elif not check_out(n) and time.time() < first + 10:
            due.put((time.time() + random.uniform(1, 1.5), first, n))


def offer(start):
    for n in itertools.count():
        time.sleep(max(0, start + n / RATE - time.time()))
        due.put((time.time(), time.time(), n))


def calls_in(start, seconds=1):
    return (bisect.bisect(arrivals, start + seconds) - bisect.bisect(arrivals, start)) // seconds


serve(provider)
c = Cluster(options=[*PROVIDER, "--shards", 9])
for i in range(100):
    c.call(f"stock/s{i}/restock", {"quantity": 10**6})
    c.call(f"wallet/w{i}/deposit", {"amount": 10**6})
for work in [lambda: offer(time.time())] + [client] * 32:
    threading.Thread(target=work, daemon=True).start()
time.sleep(20)
began, failing = time.time(), True
usual = calls_in(began - 8, 8)
need(0.8 * RATE < usual < 1.2 * RATE, f"the provider got {usual} calls a second before any fault")
time.sleep(23)
if not CONTROL:
    c.kill(0)
time.sleep(2)
failing = False
time.sleep(20)

print("calls in each second since the outage began:", [calls_in(began + second) for second in range(45)])
peak, at = max((calls_in(began + tenth / 10), tenth / 10) for tenth in range(440))
verdict(
    peak <= 2.5 * usual,
    f"the provider got {peak} calls in a second, {at:.0f} s after it began to fail; {usual} is usual",
)
