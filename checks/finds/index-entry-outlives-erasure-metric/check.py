"""Indexed objects are deleted while another shard has no leader. The lowest skald_erased_before_seconds must stay before
that time until the shard is back, and then catch up on the idle cluster. With CONTROL=1 no node is stopped."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM


def lowest():
    lines = [line for i in c.alive() for line in c.once(i, "GET", "/metrics", raw=True)[1].splitlines()]
    return min(float(line.split()[-1]) for line in lines if line.startswith("skald_erased_before_seconds"))


def forget(i):
    return c.once(0, "POST", f"/v1/objects/member/m{i}/forget", {}, {"Idempotency-Key": "once"}, 0.5)[0] == 200


options = ["--set", "eraseWithin=8s", "--shards", 2]
c = Cluster("Members", javac("Members.java"), nodes=6, jvm=QUICK_JVM, options=options)
for i in range(24):
    need(c.call(f"member/m{i}/move", {"town": f"t{i}"})[0] == 200, "a member was not made")
made = time.time()
need(until(lambda: lowest() > made, 40), "no pass has ended")
mates = c.once(0, "GET", "/v1/admin/node")[1]["shards"][0]["nodes"]
stopped = [] if CONTROL else [i for i in range(6) if i not in mates][:2]
for i in stopped:
    c.kill(i)
time.sleep(1)
need(sum(map(forget, range(24))) > 5, "too few members were deleted")
deleted = time.time()
time.sleep(12)
early = not CONTROL and lowest() > deleted
for i in stopped:
    c.start(i)
c.wait_healthy()
back = time.time()
caught_up = until(lambda: lowest() > back, 40)
verdict(caught_up and not early, f"the metric passed the deletions early: {early}; it caught up: {bool(caught_up)}")
