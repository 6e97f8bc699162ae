"""A cluster with a short eraseWithin, and an application of 100 small files, is backed up to a bucket whose requests take 0.1 s each. Nothing else
happens. It fails if the backup does. CONTROL=1 runs 0.4.0."""
import os
import pathlib
import time
import seaweed
from harness import CHECKOUT, CONTROL, Cluster, skald, verdict
from operating import QUICK_JVM, release
from restoring import compiled_for

checkout = (os.environ.get("OLD") or release("0.4.0")) if CONTROL else CHECKOUT
seaweed.start_store()
seaweed.start_proxy(lambda method: time.sleep(0.1) or "passed")
classes = compiled_for(checkout, "../Till.java", 1)
for n in range(100):
    pathlib.Path(classes, f"message-{n}.txt").write_text(f"text {n}")
c = Cluster("Till", classes, options=["--set", "eraseWithin=10s"], jvm=QUICK_JVM, checkout=checkout)
bucket = [seaweed.BUCKET[0], "--endpoint", f"http://127.0.0.1:{seaweed.PROXY}"]
code, said = skald("backup", "--to", *bucket, "--dir", c.dir, checkout=checkout)
print(said)
verdict(code == 0, f"the backup exited with {code}")
