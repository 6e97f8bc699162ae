"""A node is stopped cleanly, with SIGTERM, and started again, three times while a sound call blocks. It fails if the
call's saga has not completed a minute later. With CONTROL=1 the node restarts once."""
import os
import signal
from harness import CONTROL, TMP, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

log = TMP + "/attempts"
open(log, "w").close()
c = Cluster("Reports", javac("Reports.java"), nodes=1, jvm=[*QUICK_JVM, "-Dlog=" + log])
c.saga("report/may", {})
for attempt in range(1 if CONTROL else 3):
    need(until(lambda: os.path.getsize(log) > attempt, 70), "the call was not repeated")
    c.kill(0, signal.SIGTERM)
    print("the node stopped with code", c.procs[0].returncode, flush=True)
    c.start_all()
done = until(lambda: c.saga("report/may")["status"] == "completed", 60, 0.5)
errors = [line for line in c.log(0).splitlines() if " ERROR " in line]
verdict(done, f"the saga is {c.saga('report/may')['status']}; the last error: {errors[-1:]}")
