"""Objects are deleted while n1 is cut off from its peers. Once n1's skald_erased_before_seconds has passed the
deletions, none of their states may be in its folder. It may also hold the metric back. With CONTROL=1 no link is cut."""
import contextlib
import os
import pathlib
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from links import Links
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


def forget(i):
    return c.once(1, "POST", f"/v1/objects/page/p{i}/forget", {}, {"Idempotency-Key": "once"})[0] == 200


c = Cluster("Diary", javac("Diary.java"), jvm=QUICK_JVM, options=["--set", "eraseWithin=8s"], start=False)
links = Links(c, [(0, 1), (0, 2)])
c.start_all()
secrets = [os.urandom(12).hex() for _ in range(5)]
for i, secret in enumerate(secrets):
    need(c.call(f"page/p{i}/write", {"text": secret[::-1]})[0] == 200, "a write failed")
need(until(traces, 10), "n1 has no state even now")
links.cut = not CONTROL
for i in range(len(secrets)):
    need(until(lambda: forget(i), 30), "a deletion failed")
deleted = time.time()
until(lambda: erased_before() > deleted + 8, 20)
ahead, left = erased_before() - deleted, traces()
warnings = c.log(0).count("Erasure is behind")
verdict(
    ahead < 0 or not left,
    f"n1 has {left} deleted states, with its metric {ahead:.0f} s past the deletions and {warnings} warnings",
)
