"""A backup is taken just after a split, under work of every kind and size, and restored. It fails if work that was
acknowledged before it is lost, or if any saga, event, callback or call that it holds ends half done or repeated."""
import time
from restoring import back_up, lose_and_restore, operate
from works import Works, cluster, split_any

c = cluster()
works = Works(c)
works.start()
for _ in range(3):
    time.sleep(5)
    split_any(c)
began = time.time()
backup = back_up(c)
works.stop()
works.forget_since(began)
lose_and_restore(c, backup, "--memory", "768MiB", "--loops", 1)
split_any(c)
operate(c, "release-calls", "--same-course")
works.audit(restored=True)
