"""An operator has paused a reminder's handler. A second schedule of the object would cancel the reminder. A third
has nothing to do with either, and must fire during the pause, as on 0.4.0. With CONTROL=1 there is no second."""
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Members", javac("Members.java"), nodes=1, jvm=QUICK_JVM)
need(c.ask("POST", "/v1/admin/pause/member/remind")[0] == 200, "the handler was not paused")
need(c.call("member/m/join", {"offerLapses": not CONTROL})[0] == 200, "the schedules were not set")
expired = until(lambda: c.state("member/m")["expired"], 24)
verdict(expired, f"the pass has {'' if expired else 'not '}expired, and stalled: {c.listing('stalled')}")
