"""A saga is in `awaitSignalOrContinue` at the backup. On the old cluster the wait runs out, and it captures the payment and completes.
The cluster is restored and its calls are released. The saga must complete, or else be undone with the payment refunded.
The grace after a release is five minutes, so the restored node's wall clock jumps ahead twice a second (libfaketime). REAL_TIME=1 waits instead.
libfaketime's own fast clock, x10, won't do: under it no timed wait of a JVM ever ends.
CONTROL=1: the backup is taken after the wait has run out, while the capture is being retried."""
import glob
import json
import os
import threading
from pathlib import Path
from harness import BASE, CONTROL, TMP, Cluster, javac, need, serve, skald, until, verdict

up, captures, refunds = threading.Event(), set(), set()


def answer(path, key, body):
    (captures if path == "/capture" else refunds).add(key)
    return (200, {}) if up.is_set() else (503, {})


serve(answer)
c = Cluster("Sale", javac("Sale.java"), nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
need(c.saga("sale/17", {"cents": 500}).get("step") == "authenticated", "the saga is not waiting")
if CONTROL:
    need(until(lambda: captures, 30), "the wait did not run out")
rc, said = skald("backup", "--dir", c.dir, "--to", TMP + "/backups")
need(rc == 0, said)
need(CONTROL or not captures, "the wait ran out before the backup had ended")
up.set()
need(until(lambda: c.saga("sale/17")["status"] == "completed", 40), "the old cluster did not complete the saga")
c.kill(0)

rc, said = skald("restore", "--from", TMP + "/backups", "--dir", TMP + "/restored", "--port", BASE)
need(rc == 0, said)
c.dir = TMP + "/restored"
c.file = json.load(open(c.dir + "/cluster.json"))
speed, plain = 1 if os.environ.get("REAL_TIME") else 10, dict(os.environ)
offset = Path(TMP, "offset")
offset.write_text("+0")
if speed > 1:
    library = glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    need(library, "libfaketime is missing; try REAL_TIME=1")
    os.environ.update(
        LD_PRELOAD=library[0],
        FAKETIME_TIMESTAMP_FILE=str(offset),
        FAKETIME_NO_CACHE="1",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    )
c.start_all()
os.environ.clear()
os.environ.update(plain)
rc, said = skald("release-calls", "--same-course", "--dir", c.dir)
need(rc == 0, said)


def ended_after_a_jump():
    Path(TMP, "next").write_text(f"+{int(offset.read_text()) + speed // 2}")
    Path(TMP, "next").replace(offset)
    return c.saga("sale/17")["status"] in ("completed", "compensated")


until(ended_after_a_jump, 600 / speed, 0.5)
saga = c.saga("sale/17")
verdict(
    len(captures) == 1 and saga["status"] == ("compensated" if refunds else "completed"),
    f"the restored saga is {saga}, with {len(captures)} capture and {len(refunds)} refunds at the provider",
)
