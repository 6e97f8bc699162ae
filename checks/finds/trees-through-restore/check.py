"""A backup is taken amid trees of sagas and splits, and restored. It fails if a tree that it holds ends half done, or if
a child's call changes its key, also when its lost root is started again."""
import time
from restoring import back_up, lose_and_restore, operate
from trees import Trees, cluster
from works import split_any

c = cluster()
trees = Trees(c)
trees.start()
for _ in range(3):
    time.sleep(4)
    split_any(c)
began = time.time()
backup = back_up(c)
time.sleep(2)
trees.stop()
trees.forget_since(began)
lose_and_restore(c, backup, "--memory", "768MiB", "--loops", 1)
split_any(c)
operate(c, "release-calls", "--same-course")
for id, (kind, body) in list(trees.trees.items()):
    trees.plant(kind, id, body)
trees.audit(restored=True)
