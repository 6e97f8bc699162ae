"""800 objects each have one schedule, whose event has 900 KB and takes 200 ms. They fall due together. They may be late, but a
node of 768 MiB must not halt. CONTROL=1 has a quick handler."""
import concurrent.futures
import re
import time
from harness import CONTROL, Cluster, javac, need, until, verdict

options = ["--set", "shardsPerNode=0", "--set", "retainedLog=64MiB"]
c = Cluster("Letters", javac("Letters.java"), nodes=1, options=options, jvm=[f"-Dmillis={0 if CONTROL else 200}"])
at = time.time() + 14


def plan(n):
    return c.call(f"customer/c{n}/plan", {"bytes": 900_000, "at": int(at * 1000)}, seconds=10)[0]


statuses = set(concurrent.futures.ThreadPoolExecutor(8).map(lambda n: c.alive() and plan(n) or 0, range(800)))
need(statuses == {200} or not c.alive(), f"the plans got {statuses}")
until(lambda: not c.alive(), at + 60 - time.time())
errors = re.findall(r"Halting.{0,80}|OutOfMemoryError.{0,17}", c.log(0))
verdict(
    c.alive() and not errors,
    f"{time.time() - at:.0f} s after the schedules fell due, the node's exit status is {c.procs[0].poll()}; {errors[:1]}",
)
