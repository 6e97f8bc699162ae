"""80 auctions on one shard have an interval whose slow handler can't keep up. After 30 s a quick schedule closes each,
and cancels the interval. They must close within 15 s of that. With CONTROL=1 there are 20, so the interval keeps up."""
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Auctions", javac("Auctions.java"), nodes=1, options=["--shards", 1], jvm=QUICK_JVM)
auctions = [f"auction/{i}" for i in range(20 if CONTROL else 80)]
need(all(c.call(each + "/open", {})[0] == 200 for each in auctions), "an auction did not open")
closed = until(lambda: all(c.state(each)["closedLateMillis"] >= 0 for each in auctions), 90, 1)
late = max(c.state(each)["closedLateMillis"] for each in auctions)
verdict(closed and late < 15_000, f"{'all' if closed else 'not all'} closed, up to {late} ms late")
