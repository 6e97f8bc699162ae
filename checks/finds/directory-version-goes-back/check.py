"""While n2 of five nodes is down, the directory takes a few dozen changes. Then n3 dies and n1 loses its disk, so `assume-lost n3` takes
the directory back to before them, though n4 and n5 have heard of them. n6 is then added, and n3 removed. The cluster must settle, with n6 holding replicas."""
import time
from harness import Cluster, need, skald, until, verdict
from operating import QUICK_JVM, add_nodes, empty_disk, errors, overview, run, running, steady

c = Cluster(nodes=5, options=["--shards", 5, "--set", "shardsPerNode=0"], jvm=QUICK_JVM)
c.kill(1)
time.sleep(3)
for verb in ["lead-nothing", "lead"] * 20:
    need(c.ask("POST", "/v1/admin/nodes/n5/" + verb)[0] == 200, "the directory refused " + verb)
time.sleep(3)
c.kill(2)
c.kill(0)
empty_disk(c, 0)
c.start(0)
c.start(1)
need(running(c), "a node did not start")
run(c, "assume-lost", "n3", "--confirm", "n3")
need(steady(c), "the shards did not go on")
add_nodes(c, 1)
running(c)
need(c.ask("POST", "/v1/admin/nodes/n3/remove")[0] == 200, "n3 can't be removed")
well = until(
    lambda: {n["name"]: n["replicas"] > 0 for n in overview(c)["nodes"]}.get("n6") and overview(c)["settled"], 50
) and steady(c, 10)
print(skald("nodes", "--dir", c.dir)[1])
ignoring = [f"n{i + 1}" for i in c.alive() if "n6 is ignored" in c.log(i)]
verdict(well and not ignoring, f"settled and steady: {well}; nodes that ignore n6: {ignoring}; {errors(c)[:3]}")
