"""n2's clock is an hour fast, n3 is down and n1 has restarted, while one write is made. Then all three start with right
clocks. `turn.now()` must be near the true time, or at most the second ahead that a missing replica allows. CONTROL=1 leaves
n2's clock right. It needs gcc."""
import signal
import time
from clocks import Clocked
from harness import CONTROL, javac, need, verdict

c = Clocked("Offers", javac("Offers.java"), 3, ["--shards", 1])
c.set_error(1, 0 if CONTROL else 3_600_000)
c.start_all()
c.kill(2)
time.sleep(5)
c.kill(0, signal.SIGTERM)
c.start(0)
need(c.call("offer/a/view", {})[0] == 200, "the write failed")
c.stop_all()

c.set_error(1, 0)
for node in range(3):
    c.start(node)
leads = []
while len(leads) < 50:
    status, now = c.call("offer/a/time", {})
    need(status == 200, f"the handler got no time: {now}")
    leads.append(int(now) - time.time() * 1000)
    time.sleep(0.02)
verdict(
    max(leads) < 1100, f"with all three clocks right, turn.now() was up to {max(leads):.0f} ms ahead of its own answer"
)
