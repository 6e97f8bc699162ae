"""Two calls each pay 20. One's result masks a map's key, and the other's hides a nested field. A deploy migrates both, and the
calls are repeated. Fails unless each repeat gives 20, or 410, or the first answer. CONTROL=1 hides nothing."""

from harness import CONTROL, Cluster, build, need, verdict

RIGHT = {"swipe": {"byVisa": 20}, "pay": {"paid": 20}}

c = Cluster("Till", build("Till.java", 3 if CONTROL else 1), nodes=1)
first = {name: c.call("wallet/ada/" + name, {}, key=name) for name in RIGHT}
need(all(answer[0] == 200 for answer in first.values()), f"a call failed: {first}")
c.stop_all()
c.start_all(build("Till.java", 4 if CONTROL else 2))
repeats = {name: c.call("wallet/ada/" + name, {}, key=name) for name in RIGHT}
verdict(
    all(got[0] == 410 or got in (first[name], (200, RIGHT[name])) for name, got in repeats.items()),
    f"each call paid 20, and the repeats give {repeats}",
)
