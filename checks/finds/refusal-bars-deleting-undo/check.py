"""A member who does not exist is refused a purchase. A sign-up then makes her in two steps, whose undos both delete
her, and is cancelled. She must have no points to spend. With CONTROL=1 nothing is refused first."""
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Clubs", javac("Clubs.java"), nodes=1, jvm=QUICK_JVM)
if not CONTROL:
    need("too few" in str(c.call("member/ada/spend", {"points": 1})), "the purchase was not refused")
c.saga("join/a", "ada")
need(until(lambda: c.saga("join/a").get("step") == "approval", 20), "the sign-up is not waiting")
c.ask("POST", "/v1/sagas/join/a/cancel", {})
need(until(lambda: c.saga("join/a")["status"] == "compensated", 30), "the sign-up was not undone")
points, listed = c.state("member/ada")["points"], [row["what"] for row in c.listing("stalled")]
status = c.call("member/ada/spend", {"points": 110})[0]
verdict(points == 0, f"the compensated sign-up left {points} points, spending 110 got {status}, and stalled: {listed}")
