"""Three trees with 10,000 children or more run while nodes are killed and shards split. One completes, one is refused by
its last child and one is cancelled. It fails if any ends half done, or does not end."""
import time
from trees import Trees, cluster, part
from works import pause, restart, split_any

c = cluster()
trees = Trees(c)
trees.plant("root", "completes", part(plain=19_700, kids=[part(f"w{i}", "waits pays") for i in range(300)]))
trees.plant("root", "refused", part(plain=10_000, kids=[part("last", "fails")]))
trees.plant("root", "cancelled", part(traits="waits", kids=[part(f"k{i}", "pays", 300) for i in range(100)]))
for i in range(3):
    split_any(c)
    time.sleep(1)
    restart(c, i)
    c.wait_healthy(30)
    trees.cancel("root", "cancelled")
    pause(c, (i + 1) % 3, 2)
trees.audit(seconds=90)
