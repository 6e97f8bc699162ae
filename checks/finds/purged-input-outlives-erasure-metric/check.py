"""Sagas end and are purged, and a second later n2 and n3 die. Once n1's skald_erased_before_seconds has passed the
purges, no input may be in its folder. It may also hold the metric back. With CONTROL=1 no node dies."""
import contextlib
import os
import pathlib
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM


def erased_before():
    lines = c.once(0, "GET", "/metrics", raw=True)[1].splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith("skald_erased_before_seconds"))


def traces():
    found = set()
    for file in pathlib.Path(c.dir).glob("n1/data/**/*"):
        with contextlib.suppress(OSError):
            content = file.read_bytes().replace(bytes(4096), b"")
            found.update(secret for secret in secrets if secret.encode() in content)
    return len(found)


c = Cluster("Diary", javac("Diary.java"), jvm=QUICK_JVM, options=["--set", "eraseWithin=24s", "--shards", 1])
secrets = [os.urandom(12).hex() for _ in range(5)]
need(c.saga("visit/first", {"text": ""}, wait=10)["status"] == "completed", "a saga did not end")
time.sleep(6)
for i, secret in enumerate(secrets):
    need(c.saga(f"visit/v{i}", {"text": secret}, wait=10)["status"] == "completed", "a saga did not end")
    need(c.ask("POST", f"/v1/admin/purge/visit/v{i}")[0] == 200, "a purge failed")
purged = time.time()
time.sleep(1)
for i in [] if CONTROL else [1, 2]:
    c.kill(i)
until(lambda: erased_before() > purged + 12, 40)
ahead, left = erased_before() - purged, traces()
warnings = c.log(0).count("Erasure is behind")
verdict(
    ahead < 0 or not left,
    f"n1 has {left} purged inputs, with its metric {ahead:.0f} s past the purges and {warnings} warnings",
)
