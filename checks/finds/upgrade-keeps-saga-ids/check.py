"""A cluster of an earlier release (FROM, 0.3.0 unless set) finishes COUNT checkouts (15,000 unless set), and is upgraded with `down`, `upgrade` and `up`
after the retention of most has passed. Its nodes are killed as they migrate. Shards then split.
Every saga that was stored at the stop must keep its id: a repeated start gets its outcome or 410, and reserves nothing."""
import os
import time
from harness import BASE, Cluster, until, verdict
from shoppers import each
from operating import describe, errors, kill_all, release, run

COUNT, RETENTION = int(os.environ.get("COUNT", 15000)), int(os.environ.get("RETENTION", 60))
old = release(os.environ.get("FROM", "0.3.0"))
c = Cluster(options=["--retention", f"{RETENTION}s", "--provider", "http://127.0.0.1:%d" % BASE], checkout=old)


def check_out(n):
    cart = {
        "customer": f"c{n}",
        "lines": [{"sku": f"s{n % 4}", "quantity": 1}],
        "walletAmount": 0,
        "cardAmount": 0,
        "card": "ok",
        "address": {"country": "GB"},
    }
    return c.ask("PUT", f"/v1/sagas/checkout/o{n}", cart, {"Prefer": "wait=5"})[0], time.time()


def reserved():
    return sum(c.state(f"stock/s{i}")["reserved"] for i in range(4))


for i in range(4):
    c.call(f"stock/s{i}/restock", {"quantity": 10**7})
first = each(check_out, range(COUNT), 48)
kill_all(c)
stop = time.time()
stored = [n for n, (status, at) in enumerate(first) if status == 200 and at > stop - RETENTION + 10]
print(len(stored), "sagas are stored", flush=True)
run(c, "upgrade")
for i in range(3):
    c.start(i)
for i in until(lambda: [i for i in range(3) if "is migrating" in c.log(i)], 40, 0.002):
    time.sleep(0.2)
    c.kill(i)
    c.start(i)
if not c.wait_healthy():
    verdict(False, "the migration did not end:\n" + describe(c))
run(c, "split", 0)
time.sleep(max(0, stop + RETENTION + 5 - time.time()))
before = reserved()
again = [status for status, _ in each(check_out, stored, 24)]
verdict(
    reserved() == before and not errors(c),
    f"{reserved() - before} sagas ran again; {again.count(410)} of {len(again)} got 410; {errors(c)[:3]}",
)
