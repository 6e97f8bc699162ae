"""An earlier release (FROM, 0.3.0 unless set) is killed amid splits, under work of every kind and size, with calls
failing. It is upgraded, and the load goes on. It fails if any acknowledged work is lost, repeated, out of order or
half done, or if a call changes its key."""
import os
import time
from operating import kill_all, release, run
from works import Works, classes, cluster, split_any

c = cluster(checkout=os.environ.get("OLD") or release(os.environ.get("FROM", "0.3.0")))
new = classes()
works = Works(c)
feed = works.feed()
works.start()
time.sleep(8)
split_any(c)
time.sleep(6)
works.bank_is_down = True
time.sleep(2)
split_any(c)
time.sleep(0.5)
c.kill(0)
time.sleep(0.7)
kill_all(c)
works.stop()
works.bank_is_down = False
run(c, "upgrade", "--classpath", new)
c.start_all()
works.start()
split_any(c)
time.sleep(8)
works.stop()
works.audit(feed=feed)
