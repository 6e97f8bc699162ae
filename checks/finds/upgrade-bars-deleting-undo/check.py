"""On 0.4.0 a sign-up makes a member in two steps, whose undos both delete her. It is cancelled after an upgrade, and
must leave no points. With CONTROL=1 the node is restarted on 0.4.0."""
import time
from harness import CONTROL, Cluster, need, until, verdict
from operating import QUICK_JVM, RELEASES
from restoring import compiled_for, earlier_release

old = earlier_release(RELEASES["0.4.0"])
classes = compiled_for(old, "../refusal-bars-deleting-undo/Clubs.java", 1)
c = Cluster("Clubs", classes, nodes=1, jvm=QUICK_JVM, checkout=old)
c.saga("join/a", "ada")
need(until(lambda: c.saga("join/a").get("step") == "approval", 20), "the sign-up is not waiting")
c.stop_all()
c.start_all(None if CONTROL else classes)
time.sleep(12)
c.ask("POST", "/v1/sagas/join/a/cancel", {})
need(until(lambda: c.saga("join/a")["status"] == "compensated", 30), "the sign-up was not undone")
points, listed = c.state("member/ada")["points"], [row["what"] for row in c.listing("stalled")]
verdict(points == 0, f"the compensated sign-up left {points} points, and stalled: {listed}")
