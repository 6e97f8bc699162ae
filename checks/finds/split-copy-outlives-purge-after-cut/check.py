"""Twelve sagas take a signal while the retention is cut from an hour to 5 s, and it is then put back. Every shard splits, and
they end and are purged. With `eraseWithin` at 4 s, their inputs must have left the disks 30 s later. CONTROL=1: no shard splits."""

import contextlib
import os
import pathlib
import re
import time

from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import shards, split

options = ["--set", "retention=1h", "--set", "eraseWithin=4s"]
c = Cluster("Shop", javac("Shop.java"), 3, options, QUICK_JVM, env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"})
addresses = [os.urandom(12).hex() for _ in range(12)]


def set_retention(value):
    c.stop_all()
    for path in pathlib.Path(c.dir).glob("n*/node.toml"):
        path.write_text(re.sub(r"(?m)^retention *=.*", f'retention = "{value}"', path.read_text()))
    c.start_all()


def post_to_each(path, body):
    need({c.ask("POST", path % i, body)[0] for i in range(12)} == {200}, path + " failed")


def on_disk():
    left = set()
    for folder, _, names in os.walk(c.dir):
        for name in names:
            with contextlib.suppress(OSError):
                content = pathlib.Path(folder, name).read_bytes()
                left |= {address for address in addresses if address.encode() in content}
    return len(left)


for i, address in enumerate(addresses):
    need(c.saga(f"buy/{i}", {"address": address}).get("status") == "running", "a saga did not start")
need(on_disk() == 12, "the inputs can't be seen on the disk")
set_retention("5s")
time.sleep(2)
post_to_each("/v1/sagas/buy/%d/signals/paid", "yes")
set_retention("1h")
time.sleep(12)
if not CONTROL:
    for shard in shards(c):
        split(c, shard)
post_to_each("/v1/sagas/buy/%d/signals/sent", "yes")
post_to_each("/v1/admin/purge/buy/%d", {})
purged = time.time()
until(lambda: not on_disk(), 30, 2)
erased = float(re.search(r"(?m)^skald_erased_before_seconds\S* (\S+)", c.ask("GET", "/metrics", raw=True)[1])[1])
left = on_disk()
verdict(
    not left,
    f"{left} of 12 purged inputs are on the disks after {time.time() - purged:.0f} s,"
    f" and the metric says that all up to {erased - purged:.0f} s after the purge is erased",
)
