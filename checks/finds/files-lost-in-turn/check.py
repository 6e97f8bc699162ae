"""Under load, one node after another is killed and loses part of its disk, or gets an older copy of that part. Each must
become steady with no operator, and the audit of all that clients were told must pass."""
import os
import random
import shutil
import time
from harness import Cluster, verdict
from shoppers import PROVIDER, Market, Payments
import subprocess
from operating import QUICK_JVM, data, describe

payments = Payments()
c = Cluster(options=[*PROVIDER, "--set", "eraseWithin=4s"], jvm=QUICK_JVM)
market = Market(c, payments)
market.start(pause=0.1)
time.sleep(3)
for i in range(3):
    c.kill(i, 15)
    shutil.copytree(data(c, i), f"{c.dir}/earlier{i}")
    c.start(i)
    c.wait_healthy()

faults = [(part, old) for part in ("log", "stores", "stores/0", "map") for old in (False, True)]
random.shuffle(faults)
end = time.time() + 90
for turn, (part, old) in enumerate(faults):
    if time.time() > end:
        break
    i = turn % 3
    c.kill(i, random.choice([9, 15]))
    path, earlier = f"{data(c, i)}/{part}", f"{c.dir}/earlier{i}/{part}"
    subprocess.run(["rm", "-rf", path], check=True)
    if old and os.path.exists(earlier):
        subprocess.run(["cp", "-a", earlier, path], check=True)
    print(f"n{i + 1}: {part} is {'old' if old else 'missing'}", flush=True)
    c.start(i)
    if not c.wait_healthy(45):
        verdict(False, f"n{i + 1} did not heal:\n" + describe(c))
market.stop()
wrong = market.audit()
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
