"""A cron is set with an event that makes its handler throw. Once that has fallen due, a client sets the cron again
with a sound event, which must fire at the next minute. With CONTROL=1 the first event is sound too."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Plans", javac("Plans.java"), nodes=1, jvm=QUICK_JVM)
need(c.call("plan/p/subscribe", {"payers": 1 if CONTROL else 0})[0] == 200, "the cron was not set")
need(until(lambda: c.listing("stalled") or c.state("plan/p")["bills"], 70, 0.5), "the cron did not fall due")
status, said = c.call("plan/p/subscribe", {"payers": 2})
if status != 200:
    verdict(True, f"the new cron was refused: {said}")
fired = until(lambda: c.state("plan/p")["share"] == 50, 60 - time.time() % 60 + 20, 0.5)
verdict(fired, f"after the new cron's first time the plan is {c.state('plan/p')}, and stalled: {c.listing('stalled')}")
