"""Two sagas that have decided end with results of 36 and 180 MB. It fails unless each completes without its result.
With CONTROL=1 those have 2 and 4 MB."""
import time
from harness import CONTROL, Cluster, build, verdict

c = Cluster("Posters", build("Posters.java", 1), nodes=1)
ends = []
for count in (2, 4) if CONTROL else (40, 200):
    c.saga(f"order/o{count}", count)
    until = time.time() + 60
    while "the saga completed" not in str(c.saga(f"order/o{count}")) and time.time() < until:
        time.sleep(1)
    ends.append(str(c.saga(f"order/o{count}"))[:250])
verdict(all("the saga completed" in end for end in ends), f"the sagas show {ends}")
