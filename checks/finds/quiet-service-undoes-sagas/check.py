"""20 checkouts a second go to 24 shards, which is under the 30 calls a second from which a service is paced. The
provider answers 503 for 19 s, within a checkout's deadline, and is then healthy. It fails if over seven
checkouts are undone. CONTROL=1 has three shards."""
import collections
import time
from harness import BASE, CONTROL, Cluster, Offer, need, serve, until, verdict
from operating import QUICK_JVM

RATE, OUTAGE, up_at, arrivals = 20, 19, 0, []


def answer(path, key, body):
    if time.time() < up_at:
        return 503, {}
    arrivals.append(time.time())
    return 200, {"id": key}


def check_out(i):
    cart = {"customer": f"w{i % 40}", "lines": [{"sku": f"s{i % 40}", "quantity": 1}], "address": {"country": "GB"}}
    cart |= {"walletAmount": 1, "cardAmount": 100, "card": "ok"}
    return i, c.once(i % 3, "PUT", f"/v1/sagas/checkout/o{i}", cart)[0]


def ending(i):
    def ended():
        status = c.saga(f"checkout/o{i}")["status"]
        return status != "running" and status

    return until(ended, 40)


serve(answer)
c = Cluster(options=["--provider", f"http://127.0.0.1:{BASE}", "--shards", 3 if CONTROL else 24], jvm=QUICK_JVM)
for i in range(40):
    c.call(f"stock/s{i}/restock", {"quantity": 10**6})
    c.call(f"wallet/w{i}/deposit", {"amount": 10**6})
load = Offer(RATE, check_out)
time.sleep(25)
up_at = time.time() + OUTAGE
time.sleep(OUTAGE + 25)
starts = [row[2] for row in load.stop()]
ends = collections.Counter(ending(i) for i, status in starts if 200 <= status < 300)
need(ends["completed"] > 20 * RATE and len(c.alive()) == 3, f"the cluster did not serve: {ends}")
print("calls a second after the outage:", [sum(s <= at - up_at < s + 1 for at in arrivals) for s in range(25)])
undone, refused = ends.total() - ends["completed"], sum(status == 429 for _, status in starts)
verdict(undone <= 7, f"{undone} of {ends.total()} accepted checkouts were undone, and {refused} more got 429")
