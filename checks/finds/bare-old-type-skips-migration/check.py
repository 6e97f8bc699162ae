"""A saga completes with a bill of 25 euros that has a formatted date. The next build migrates it to cents and adds a field, with
an old type that has no annotation. Fails unless the saga then shows 2500, or gets 410. With CONTROL=1 the old type has the format."""

from harness import CONTROL, Cluster, build, need, verdict
from operating import QUICK_JVM

c = Cluster("Bills", build("Bills.java", 1), nodes=1, jvm=QUICK_JVM)
need(c.saga("bill/b", "t", wait=10)["status"] == "completed", "the saga did not complete")
c.stop_all()
c.start_all(build("Bills.java", 3 if CONTROL else 2))
status, answer = c.ask("GET", "/v1/sagas/bill/b")
need(status in (200, 410), f"the read got {status}")
verdict(status == 410 or answer["result"]["amount"] == 2500, f"a bill of 2500 cents reads as {answer}")
