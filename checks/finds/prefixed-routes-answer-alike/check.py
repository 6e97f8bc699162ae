"""Asks the routes that name or list an object or a saga, of one cluster that places by whole key and one that places by
prefix, before and after a restart. It fails if their answers differ in anything but times, places and call keys."""
import json
import pathlib
import re
import time
from harness import BASE, HERE, TMP, Cluster, javac, serve, verdict
from operating import QUICK_JVM
from works import job

BOX, OTHER = "/v1/objects/box/ada:1", "/v1/objects/box/bob:2"
READS = [BOX, BOX + "/journal", BOX + "/schedules", OTHER + "/journal", "/v1/objects/box?prefix=ada:&state=true"]
READS += ["/v1/objects/box", "/v1/sagas/job", "/v1/sagas/job?prefix=ada:&status=completed", "/v1/admin/running"]
READS += [f"/v1/sagas/job/ada:{id}{part}" for id in "abcde" for part in ("", "/journal")]
READS += ["/v1/admin/calls/box/ada:1"]


def plain(value):
    if isinstance(value, dict):
        return {name: plain(each) for name, each in value.items() if name not in ("next", "shard", "cursor")}
    if isinstance(value, list):
        return sorted(map(plain, value), key=json.dumps)
    return re.sub(r"\d{4}-\d\d-\d\dT[\d:.]+Z|\d{12,}|[\w-]{22,}", "*", str(value))


def answers(declared):
    source = pathlib.Path(TMP, "Works.java")
    source.write_text(pathlib.Path(HERE, "../Works.java").read_text().replace(".saga(JOB)", ".saga(JOB)" + declared))
    options = ["--provider", f"http://127.0.0.1:{BASE}", "--shards", 12]
    c = Cluster("Works", javac(source), options=options, jvm=QUICK_JVM)
    feed, got = c.ask("GET", "/v1/changes/box")[1]["next"], []

    def ask(method, path, body=None):
        status, answer = c.ask(method, path, body)
        got.append((method, path, status, plain(answer)))

    def begin(id, **more):
        c.saga("job/" + id, job(id, **more) | {"boxes": ["ada:1"]}, wait=2)

    ask("POST", BOX + "/send", {"id": "s", "to": "bob:2", "copies": 2, "pad": ""})
    ask("POST", BOX + "/remind", {"id": "r", "at": 4_000_000_000_000})
    begin("ada:a")
    begin("ada:b", fails=True)
    for id in "cde":
        begin("ada:" + id, waits=True)
    c.ask("POST", "/v1/sagas/job/ada:c/signals/go", {})
    time.sleep(1)
    c.ask("POST", "/v1/admin/cancel/job/ada:d/go", {})
    time.sleep(1)
    ask("POST", "/v1/admin/purge/job/ada:a", {})
    ask("POST", "/v1/admin/retry/box/ada:1", {})
    ask("POST", "/v1/batch", [{"type": "box", "key": "ada:1", "handler": "read", "body": {"after": ""}}] * 20)
    for again in True, False:
        for path in READS:
            ask("GET", path)
        entries = [e for cursor in feed for e in c.ask("GET", "/v1/changes/box?cursor=" + cursor)[1]["entries"]]
        got.append(("GET", "the feed", len(entries), plain(entries)))
        c.stop_all()
        if again:
            c.start_all()
    return got


serve(lambda path, key, body: (200, {"id": "paid:" + body["ref"]}))
whole, prefixed = answers(""), answers('.placeByPrefix("box").placeByPrefix("job")')
print("statuses:", *(row[2] for row in prefixed))
wrong = [f"\n{one}\n{other}" for one, other in zip(whole, prefixed, strict=True) if one != other]
print(*wrong)
verdict(not wrong, f"{len(wrong)} of {len(whole)} answers differ")
