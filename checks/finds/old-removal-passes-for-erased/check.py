"""Under 0.6.0 a deploy removes a state's field, as that release's manual allows, and a turn replaces the state with the initial one. Skald is then upgraded.
Fails if the metric of erasure passes that turn while the field is on the disk. With CONTROL=1 the turn comes after the upgrade."""

import atexit
import os
import pathlib
import re
import time
from harness import CHECKOUT, CONTROL, Cluster, need, skald, until, verdict
from operating import await_format, release, run
from restoring import compiled_for

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off"
old = os.environ.get("OLD") or release("0.6.0")
options = ["--shards", 1, "--set", "eraseWithin=4s"]
c = Cluster("Shop", compiled_for(old, "Shop.java", 1), nodes=1, options=options, start=False, checkout=old)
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


def anonymize():
    need(c.call("customer/17/anonymize", {})[0] == 200, "the turn failed")
    return time.time()


run(c, "up", checkout=old)
need(c.call("customer/17/join", secrets)[0] == 200 and on_disk() == set(secrets), "the values are not on the disk")
run(c, "upgrade", "--classpath", compiled_for(old, "Shop.java", 3), checkout=old)
turned = None if CONTROL else anonymize()
run(c, "upgrade", "--classpath", compiled_for(CHECKOUT, "Shop.java", 3))
await_format(c, 7)
time.sleep(3)
turned = turned or anonymize()
need(until(lambda: "name" not in on_disk(), 40, 1), "nothing was erased")
time.sleep(10)
metric, left = erased_before(), on_disk()
verdict(
    metric < turned or not left,
    f"the metric stands {metric - turned:+.0f} s from the turn, and the disk still has {sorted(left) or 'nothing'}",
)
