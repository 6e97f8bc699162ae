"""Work of every kind and size runs while a node is added, shards split and move, one node loses its disk and another
is drained. It fails if any acknowledged work is lost, repeated, out of order, half done or missing from a listing."""
import time
from operating import add_nodes, empty_disk, run, settled
from works import Works, cluster, split_any

c = cluster("--set", "retainedLog=1MiB", "--set", "eraseWithin=8s", "--loops", 2)
works = Works(c)
feed = works.feed()
works.start(10)
time.sleep(4)
split_any(c)
add_nodes(c, 1)
split_any(c)
settled(c, 25)
c.wait_healthy()
c.kill(1)
empty_disk(c, 1)
c.start(1)
c.wait_healthy(30)
run(c, "drain", "n1")
split_any(c)
settled(c, 25)
works.stop()
works.audit(feed=feed)
