"""A deploy removes a state's field and adds an `Unknown`, and the next removes that. A turn then replaces the state with the initial one.
Fails if the second deploy is taken, or is forced, and the field is on the disk once the metric of erasure has passed that turn.
With CONTROL=1 the `Unknown` stays."""
import atexit
import os
import pathlib
import re
import time
from harness import CONTROL, Cluster, build, need, skald, until, verdict
from operating import run

c = Cluster(
    "Shop",
    build("Shop.java", 1),
    nodes=1,
    options=["--set", "eraseWithin=4s"],
    start=False,
    env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"},
)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0, "skald up failed")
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


need(c.call("customer/17/join", secrets)[0] == 200 and on_disk() == set(secrets), "the values are not on the disk")
run(c, "upgrade", "--classpath", build("Shop.java", 2))
rc, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", 2 if CONTROL else 3))
refused = rc == 1 and ("phone" in said or "Unknown" in said)
if refused:
    rc, said = skald("upgrade", "--dir", c.dir, "--force", "--classpath", build("Shop.java", 3))
need(rc == 0, "skald upgrade: " + said[-300:])
need(c.call("customer/17/anonymize", {})[0] == 200, "the turn failed")
turned = time.time()
passed = until(lambda: erased_before() > turned + 5, 60, 1)
if refused and not passed:
    need("name" not in on_disk(), "nothing was erased")
    verdict(
        0 < erased_before() < turned,
        f"the deploy was refused. Once forced, it holds the metric {turned - erased_before():.0f} s before the turn",
    )
need(passed, "the metric did not advance")
left = on_disk()
verdict(not left, f"the state reads as {c.state('customer/17')}, and the disk still has {sorted(left) or 'nothing'}")
