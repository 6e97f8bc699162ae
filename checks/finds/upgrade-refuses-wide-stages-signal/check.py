"""On 0.4.0, a saga begins a final stage of 6,000 letters alongside a wait, and its first letter stalls. The node is upgraded, and the signal is sent.
It fails if the signal is refused for good as too late, though the saga then waits for it. CONTROL=1 stays on 0.4.0."""
import os
from harness import CHECKOUT, CONTROL, Cluster, need, until, verdict
from operating import release
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.4.0")
c = Cluster("Mail", compiled_for(old, "Mail.java", 1), nodes=1, checkout=old)
c.call("box/b0/close", {"closed": True})
c.saga("mailing/m", 6000)
need(until(lambda: c.listing("stalled"), 30), f"the letter did not stall: {c.saga('mailing/m')}")
c.stop_all()
c.start_all(None if CONTROL else compiled_for(CHECKOUT, "Mail.java", 1))
status, answer = c.ask("POST", "/v1/sagas/mailing/m/signals/remark", "thanks", seconds=5)
print(answer)
c.call("box/b0/close", {"closed": False})
c.ask("POST", "/v1/admin/retry/mailing/m")
need(until(lambda: c.state("box/b5999")["letters"] == 1, 60), "the last letter never came")
until(lambda: c.saga("mailing/m")["status"] == "completed", 5)
saga = c.saga("mailing/m")
verdict(status in (429, 503) or saga.get("result") == "thanks", f"the signal got {status}, and the saga is then {saga}")
