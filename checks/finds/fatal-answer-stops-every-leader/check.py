"""One call's `HttpAction.read` ends the process, and each node that dies is started again at once. It fails if nodes die
more than twice before they have had 15 s of quiet, since the call should then be put off.
With CONTROL=1 the action's `request` ends the process instead."""

import threading
import time
from harness import BASE, CONTROL, Cluster, javac, need, serve, verdict
from operating import QUICK_JVM

serve(lambda path, key, body: (200, {}))
options = ["--shards", 1, "--app", f"images=http://127.0.0.1:{BASE}/"]
c = Cluster("Photos", javac("Photos.java"), options=options, jvm=QUICK_JVM)
began = last = time.time()
threading.Thread(target=c.call, args=("photo/odd/import", {"early": CONTROL}), daemon=True).start()
deaths = []
while len(deaths) < 8 and time.time() - last < 15:
    for node, process in list(c.procs.items()):
        if process.poll() is not None:
            need(process.returncode == 134, "a node ended for another reason:\n" + c.log(node)[-500:])
            last = time.time()
            deaths.append(f"n{node + 1} at {last - began:.0f} s")
            c.start(node)
    time.sleep(0.05)
need(deaths, "the call did not run")
put_off = any("is put off" in c.log(node) for node in range(3))
verdict(len(deaths) <= 2, f"nodes died {len(deaths)} times ({', '.join(deaths)}), and the call was put off: {put_off}")
