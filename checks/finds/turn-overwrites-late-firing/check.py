"""A desk keeps one schedule, set for its earliest payout, and each firing makes one. Clients add payouts that are due at the
next whole second, so a firing often sets the schedule for the time at which it was itself due. There are no faults. Each payee
must be credited once, as on 0.4.0. With CONTROL=1 no two payouts have the same time."""
import collections
import itertools
import time
from harness import CONTROL, Cluster, Offer, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Payouts", javac("Payouts.java"), nodes=1, jvm=QUICK_JVM)
numbers = itertools.count()


def add(i):
    at = (int(time.time()) + 2) * 1000 + (next(numbers) % 1000 if CONTROL else 0)
    return i, c.call("desk/d/add", {"id": f"p{i}", "at": at})[0]


load = Offer(200, add, threads=16)
time.sleep(15)
added = [result for _, _, result in load.stop()]
need(all(status == 200 for _, status in added), "a payout was not added")
need(until(lambda: not c.state("desk/d")["waiting"], 30), "the desk did not make its payouts")
time.sleep(2)
credits = collections.Counter(c.state(f"payee/p{i}")["credits"] for i, _ in added)
wrong = len(added) - credits[1]
verdict(not wrong, f"{wrong} of {len(added)} payees were not credited once; payees by credits: {dict(credits)}")
