"""A cron bills 10 each minute. Its handler is paused over one occurrence, and 3 s after that a client sets the cron again,
with a price of 99. That occurrence must be billed once, at 10, and the client may have to repeat its call once
the handler runs again. CONTROL=1 does not pause the handler."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM


def choose(price):
    return c.call("plan/p/choose", {"cron": "* * * * *", "price": price}, f"choose{price}")[0]


def prices():
    return [bill["price"] for bill in c.state("plan/p")["bills"] if bill["due"] == due]


c = Cluster("Plans", javac("Plans.java"), nodes=1, jvm=QUICK_JVM)
until(lambda: time.time() % 60 < 55, 10)
due = (time.time() // 60 + 1) * 60
need(choose(10) == 200, "the cron was not set")
need(CONTROL or c.ask("POST", "/v1/admin/pause/plan/bill")[0] == 200, "the handler was not paused")
time.sleep(due + 3 - time.time())
need(choose(99) in ([200] if CONTROL else [200, 429]), "the cron was neither set again nor put off")
need(c.ask("POST", "/v1/admin/resume/plan/bill")[0] == 200, "the handler was not resumed")
need(choose(99) == 200, "the cron was not set again")
billed = until(prices, 15)
verdict(billed == [10], f"the occurrence that fell due at a price of 10 was billed at {billed}")
