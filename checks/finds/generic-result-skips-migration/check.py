"""A saga completes with a price of 25 euros inside a generic record. The next build migrates prices to cents.
Fails unless the saga then shows 2500, or gets 410. With CONTROL=1 the record is not generic."""

from harness import CONTROL, Cluster, build, need, verdict
from operating import QUICK_JVM

saga = ("plain" if CONTROL else "generic") + "/q1"
c = Cluster("Quotes", build("Quotes.java", 1), nodes=1, jvm=QUICK_JVM)
need(c.saga(saga, {}, wait=10)["status"] == "completed", "the saga did not complete")
c.stop_all()
c.start_all(build("Quotes.java", 2))
status, answer = c.ask("GET", "/v1/sagas/" + saga)
need(status in (200, 410), f"the read got {status}")
verdict(status == 410 or answer["result"]["value"] == {"amount": 2500}, f"a price of 2500 cents reads as {answer}")
