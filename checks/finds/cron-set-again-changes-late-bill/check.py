"""A cron bills 10 each minute. Its handler is paused over one occurrence, and 3 s after that a client sets the cron again,
with a price of 99. That occurrence must be billed once, at 10. CONTROL=1 does not pause the handler."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM


def choose(price):
    need(c.call("plan/p/choose", {"cron": "* * * * *", "price": price})[0] == 200, "the cron was not set")


def prices():
    return [bill["price"] for bill in c.state("plan/p")["bills"] if bill["due"] == due]


c = Cluster("Plans", javac("Plans.java"), nodes=1, jvm=QUICK_JVM)
until(lambda: time.time() % 60 < 55, 10)
due = (time.time() // 60 + 1) * 60
choose(10)
need(CONTROL or c.ask("POST", "/v1/admin/pause/plan/bill")[0] == 200, "the handler was not paused")
time.sleep(due + 3 - time.time())
choose(99)
need(c.ask("POST", "/v1/admin/resume/plan/bill")[0] == 200, "the handler was not resumed")
billed = until(prices, 15)
verdict(billed == [10], f"the occurrence that fell due at a price of 10 was billed at {billed}")
