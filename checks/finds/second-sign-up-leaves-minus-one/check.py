"""A sign-up adds a seat to a new team, is refused, and is undone. A second adds a seat, opens the team, and is cancelled,
with no fault. Only steps that are undone have written the team, so the last undo must delete it. Fails if it is left
with anything but its initial state, and is not listed. CONTROL=1 leaves out the first sign-up."""
from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Teams", javac("Teams.java"), nodes=1)
if not CONTROL:
    first = c.saga("sign-up/first", {"team": "t", "plan": "weekly"}, wait=20)
    need(first["status"] == "compensated", "the first sign-up was not undone")
c.saga("sign-up/second", {"team": "t", "plan": "monthly"})
need(until(lambda: c.saga("sign-up/second").get("step") == "confirm", 20), "the sign-up does not wait")
need(c.ask("POST", "/v1/sagas/sign-up/second/cancel")[0] == 200, "the sign-up was not cancelled")
until(lambda: c.saga("sign-up/second")["status"] == "compensated", 30)
team, listed = c.state("team/t"), len(c.listing("stalled"))
verdict(
    team == {"seats": 0, "open": False} or listed > 0,
    f"the sign-up is {c.saga('sign-up/second')['status']}, the team is {team}, and {listed} are listed",
)
