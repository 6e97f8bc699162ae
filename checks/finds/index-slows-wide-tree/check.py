"""A root whose input lists 10,000 children runs without an index, and then with one on its status. It fails if the index
makes it over five times as slow."""
import time
from harness import until, verdict
from operating import kill_all
from trees import cluster, part

seconds = []
for indexed in (False, True):
    c = cluster(indexed=indexed)
    began = time.time()
    c.saga("root/payroll", part(kids=[part(f"seller-{i}") for i in range(10_000)]))
    until(lambda: c.saga("root/payroll")["status"] == "completed", 45, 0.5)
    seconds.append(round(time.time() - began, 1))
    root = c.saga("root/payroll")
    kill_all(c)
verdict(
    seconds[1] < min(45, 5 * seconds[0]), f"it took {seconds[0]} s; with the index, after {seconds[1]} s it is {root}"
)
