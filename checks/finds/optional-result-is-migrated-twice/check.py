"""A saga whose plan returns a stepIf's result completes with a receipt for 500 cents, in a build that already has the
migration from euros to cents. The next build adds one that renames the field. Fails if the saga then shows any other
amount. A refusal passes. With CONTROL=1 the step has no condition, so its result is no Optional."""

from harness import CONTROL, Cluster, build, need, verdict
from operating import QUICK_JVM

saga = ("always" if CONTROL else "maybe") + "/r1"
c = Cluster("Refunds", build("Refunds.java", 1), nodes=1, jvm=QUICK_JVM)
need(c.saga(saga, {"cents": 500}, wait=10).get("result") == {"amount": 500}, "the refund did not complete")
c.stop_all()
c.start_all(build("Refunds.java", 2))
status = c.saga(saga)
verdict(set(status.get("result", {}).values()) <= {500}, f"a refund of 500 cents now reads as {status}")
