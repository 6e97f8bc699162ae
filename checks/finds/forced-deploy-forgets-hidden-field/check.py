"""A forced deploy removes a state's field, and an enum's constant that no state has. A turn then replaces the state.
Fails if the metric of erasure passes that turn while the field is on the disk. With CONTROL=1 the constant stays."""

import atexit
import os
import pathlib
import re
import time
from harness import CONTROL, Cluster, build, need, skald, until, verdict
from operating import run

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off"
c = Cluster("Shop", build("Shop.java", 2), nodes=1, options=["--shards", 1, "--set", "eraseWithin=4s"], start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
secrets = {"name": os.urandom(12).hex(), "phone": os.urandom(12).hex()}


def on_disk():
    found = set()
    for file in pathlib.Path(c.dir).glob("n1/data/**/*"):
        try:
            data = file.read_bytes()
        except OSError:
            continue
        found |= {field for field, secret in secrets.items() if secret.encode() in data}
    return found


def erased_before():
    return float(re.search(r"(?m)^skald_erased_before_seconds (\S+)", c.ask("GET", "/metrics", raw=True)[1])[1])


run(c, "up")
need(c.call("customer/17/join", secrets)[0] == 200 and on_disk() == set(secrets), "the values are not on the disk")
run(c, "upgrade", "--force", "--classpath", build("Shop.java", 1 if CONTROL else 3))
time.sleep(3)
need(c.call("customer/17/anonymize", {})[0] == 200, "the turn failed")
turned = time.time()
need(until(lambda: "name" not in on_disk(), 40, 1), "nothing was erased")
time.sleep(10)
metric, left = erased_before(), on_disk()
verdict(
    metric < turned or not left,
    f"the metric stands {metric - turned:+.0f} s from the turn, and the disk still has {sorted(left) or 'nothing'}",
)
