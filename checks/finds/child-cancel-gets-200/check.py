"""A client cancels a child whose tree has been undone. It fails unless that gets 409, as a cancel of any child should.
With CONTROL=1 the tree is still running."""
from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Family", javac("Family.java"), nodes=1)
child = "child/may~root.one"
c.saga("root/may", {})
need(until(lambda: c.saga(child).get("step") == "go", 10), "the child did not start")
if not CONTROL:
    c.ask("POST", "/v1/sagas/root/may/cancel")
    need(c.saga("root/may", {}, wait=10)["status"] == "compensated", "the root was not undone")
status, body = c.ask("POST", f"/v1/sagas/{child}/cancel")
verdict(status == 409, f"the cancel of the child got {status} {body}")
