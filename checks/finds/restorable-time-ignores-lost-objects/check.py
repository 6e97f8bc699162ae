"""Deletes two seconds of the archive, and later the backups' files, behind a running cluster's back. A minute
after each, the second that the nodes call restorable must be so. It needs `weed` on the PATH. CONTROL=1 deletes nothing,
and then no backup but the first may be taken."""

import datetime
import json
import re
import shutil
import time

from harness import BASE, CONTROL, TMP, Cluster, need, skald, until, verdict
from seaweed import BUCKET, STORE, send, start_store

FILER, ROOT = STORE + 2, "/buckets/backups/till/"


def names(folder):
    listing = send(FILER, "GET", f"{ROOT}{folder}/?limit=100000", headers={"Accept": "application/json"})
    return sorted(entry["FullPath"] for entry in json.load(listing)["Entries"] or [])


def claimed():
    texts = "\n".join(cluster.once(i, "GET", "/metrics", raw=True)[1] for i in range(3))
    return max(map(float, re.findall(r"^skald_archive_restorable_seconds\S* (\S+)", texts, re.M)))


def refusal_after_losing(paths):
    before = names("backups")
    for path in [] if CONTROL else paths:
        send(FILER, "DELETE", path).read()
    began = time.time()
    until(lambda: names("backups") != before, 60, 0.5)
    print(f"after {time.time() - began:.0f} s there are {len(names('backups'))} backups")
    time.sleep(5)
    second = datetime.datetime.fromtimestamp(claimed(), datetime.UTC).isoformat()
    shutil.rmtree(TMP + "/copy", ignore_errors=True)
    options = ["--at", second, "--for-reading", "--nodes=1", "--dir", TMP + "/copy", "--port", BASE + 40]
    code, said = skald("restore", "--from", *BUCKET, *options)
    return said if code else ""


start_store()
settings = {"to": BUCKET[0], "endpoint": BUCKET[2], "every": "30m", "continuous": "true"}
cluster = Cluster(options=[f"--set=backup.{key}={value}" for key, value in settings.items()])
need(until(lambda: claimed() > time.time() - 4, 90), "the archive does not begin")
time.sleep(30)
first = len(names("backups"))
faults = [refusal_after_losing(names("archive")[-45:-39]), refusal_after_losing(names("files"))]
if CONTROL and len(names("backups")) > first:
    faults.append("a backup was taken for nothing")
verdict(not any(faults), "; ".join(filter(None, faults)) or "each second that was claimed could be restored")
