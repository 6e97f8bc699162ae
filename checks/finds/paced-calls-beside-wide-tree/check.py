"""Purchases run at 100 a second. A node is killed, and then the bank fails for 4 s. Then another node is paused for a
second, just before a tree with 3,000 paying children starts. It fails if the bank gets over twice its normal rate in
any 3 s before the tree, or if the tree or over 1% of accepted purchases miss their deadline of 60 s."""
import collections
import time
from harness import Offer, percentile, serve, until, verdict
from trees import cluster, part
from works import pause, restart

arrivals, failing = [], False


def bank(route, key, body):
    arrivals.append(time.time())
    return (500 if failing else 200), {}


def buy(number):
    return c.ask("PUT", f"/v1/sagas/timed/p{number}", part(traits="pays"), {"Prefer": "wait=5"}, seconds=5)[0]


serve(bank)
c = cluster()
load = Offer(100, buy, 600)
time.sleep(15)
began = time.time()
restart(c, 0, down=4)
time.sleep(15)
failing = True
time.sleep(4)
failing = False
time.sleep(20)
rates = collections.Counter(int(at - began) for at in list(arrivals) if at > began)
peak = max(rates[i] + rates[i + 1] + rates[i + 2] for i in list(rates)) / 3
pause(c, 1, 1)
began = time.time()
tree = c.saga("timed/payroll", part(kids=[part(str(i), "pays") for i in range(3000)]), 60)
ended = time.time()
answers = collections.Counter(status for _, _, status in load.stop())
until(lambda: not c.listing("running"), 20, 1)
outcomes = collections.Counter(c.saga(f"timed/p{i}")["status"] for i in range(len(load.rows)))
print("calls in each second:", [rates[i] for i in range(max(rates))])
verdict(
    peak <= 200 and tree["status"] == "completed" and outcomes["compensated"] <= outcomes["completed"] / 100,
    f"the peak was {peak:.0f} a second; after {ended - began:.0f} s the tree is {tree}, beside purchases with a p90 of"
    f" {percentile(load.times(began, ended), 0.9):.1f} s; answers {dict(answers)}, outcomes {dict(outcomes)}",
)
