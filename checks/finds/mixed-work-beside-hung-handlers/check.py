"""Work of every kind and size runs while other objects' handlers hang, so that leaders are rebuilt again and again with
calls in flight, and shards split. It fails if any acknowledged work is lost, repeated, out of order or half done."""
import time
from works import Works, cluster, split_any

c = cluster()
works = Works(c)
feed = works.feed()
works.start()
end, hung = time.time() + 45, 0
while time.time() < end:
    hung += 1
    if hung % 5 == 0:
        split_any(c)
    c.ask("POST", f"/v1/objects/box/hung{hung}/hang", {}, seconds=0)
    c.ask("POST", "/v1/admin/resume/box", seconds=2)
    time.sleep(hung % 3 * 0.7)
works.stop()
works.audit(feed=feed)
