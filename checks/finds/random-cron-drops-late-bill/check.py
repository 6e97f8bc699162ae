"""Forty objects are billed by `0~59/2 * * * *`, so about half fall due at the next minute. The handler is paused over it,
and each sets the very same cron again, which must wait if it owes a bill. Each that fell due must be billed. CONTROL=1 does
not pause the handler."""

import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

PLANS = [f"plan/p{i}" for i in range(40)]


def set_all():
    for plan in PLANS:
        need(c.call(plan + "/choose", {"cron": "0~59/2 * * * *", "price": 10})[0] == 200, "the cron was not set")


def next_due(plan):
    return c.ask("GET", f"/v1/objects/{plan}/schedules")[1]["schedules"][0]["dueAt"] / 1000


def unbilled():
    return [plan for plan in owed if [bill["due"] for bill in c.state(plan)["bills"]].count(due) != 1]


c = Cluster("Plans", javac("../cron-set-again-changes-late-bill/Plans.java"), nodes=1, jvm=QUICK_JVM)
until(lambda: time.time() % 60 < 45, 20)
due = (time.time() // 60 + 1) * 60
set_all()
owed = [plan for plan in PLANS if next_due(plan) == due]
need(owed and time.time() < due, "none falls due at the next minute")
need(CONTROL or c.ask("POST", "/v1/admin/pause/plan/bill")[0] == 200, "the handler was not paused")
time.sleep(due + 3 - time.time())
for plan in PLANS:
    status = c.call(plan + "/choose", {"cron": "0~59/2 * * * *", "price": 10}, seconds=0)[0]
    need(status == (429 if plan in owed and not CONTROL else 200), f"setting the cron again got {status}")
need(c.ask("POST", "/v1/admin/resume/plan/bill")[0] == 200, "the handler was not resumed")
set_all()
until(lambda: not unbilled(), 15, 1)
verdict(not unbilled(), f"{len(unbilled())} of the {len(owed)} occurrences that fell due never fired")
