"""Sagas, signals, cancels, callbacks, events, calls and schedules of every size run while shards split, and nodes are
killed and paused. It fails if any acknowledged work is lost, repeated, out of order, half done or missing from a
listing or the feed."""
import random
import time
from works import Works, cluster, pause, restart, split_any

c = cluster("--set", "retainedLog=1MiB")
works = Works(c)
feed = works.feed()
works.start()
end = time.time() + 55
while time.time() < end:
    time.sleep(3)
    split_any(c)
    time.sleep(random.random())
    node = random.randrange(3)
    random.choice([lambda: pause(c, node, 2.5), lambda: restart(c, node, down=2), lambda: restart(c, 0, 1, 2)])()
    c.wait_healthy(20)
works.stop()
works.audit(feed=feed)
