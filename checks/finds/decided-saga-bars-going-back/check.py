"""Sagas on 0.6.0 wait past their point of no return. One node of three gets this release, with a build that adds an unused handler. The operator
goes back, with 0.6.0's command and the very build that began those sagas. It fails if that is refused. CONTROL=1 deploys the handler on 0.6.0.
"""

import os
from harness import CHECKOUT, CONTROL, Cluster, need, skald, until, verdict
from operating import QUICK_JVM, await_format, overview, release, run
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.6.0")
new = old if CONTROL else CHECKOUT
before = compiled_for(old, "Post.java", 1)
c = Cluster("Post", before, checkout=old, jvm=QUICK_JVM)
await_format(c, 6)
for n in range(20):
    c.saga(f"order/o{n}", "lamp")
run(c, "upgrade", "--classpath", compiled_for(new, "Post.java", 2), checkout=new)
c.kill(0, 15)
c.start(0)
need(c.wait_healthy() and until(lambda: overview(c)["nodes"][0]["leads"], 40), "n1 did not come back")
code, said = skald("upgrade", "--classpath", before, "--timeout", 15, "--dir", c.dir, checkout=old)
verdict(code == 0, f"going back exited with {code}: {said.splitlines()[-1][:200]}")
