"""Trees of sagas run, with refusals, cancels, signals, short deadlines and odd names, while nodes are killed and paused
and shards split. It fails if a tree ends half done or out of order, or if a call is repeated or not undone.
DISKS=1 first cuts nodes off, and gives them empty and old disks."""
import random
import time
from trees import Trees, cluster
from upsets import DISKS, Upsets
from works import pause, restart, split_any

c = cluster(start=not DISKS)
upsets = DISKS and Upsets(c)
trees = Trees(c)
trees.start()
if upsets:
    upsets.run()
for nodes in ([0], [0, 1, 2], [2]):
    time.sleep(3)
    split_any(c)
    time.sleep(random.random())
    restart(c, *nodes)
    c.wait_healthy(30)
    split_any(c)
    pause(c, random.randrange(3), 3)
time.sleep(3)
trees.stop()
trees.audit()
