"""A client makes three calls whose turns each send 9,999 quick events, which is within the limit. It fails if one takes
over 1.5 s, or costs a shard its leader. CONTROL=1 sends 999."""
import time
from harness import CONTROL, Cluster, javac, verdict

c = Cluster("Relay", javac("../Relay.java"))
c.call("desk/boss/launch", {"runners": 100, "until": 0})
calls = []
for _ in range(3):
    time.sleep(2)
    began = time.time()
    status, _ = c.call("desk/boss/launch", {"runners": 999 if CONTROL else 9999, "until": 0}, seconds=15)
    calls.append((status, round(time.time() - began, 2)))
lost = sum(c.log(i).count("stops leading: it can't hear") for i in range(c.n))
prompt = all(status == 200 and seconds < 1.5 for status, seconds in calls)
verdict(prompt and not lost, f"the calls' statuses and seconds are {calls}, and {lost} leaders stepped down")
