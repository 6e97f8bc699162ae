"""A provider that keeps a ledger, and an operator's steps around a restore."""
import json
import os
import re
import tempfile
import threading
import time
from harness import until, HERE, JDK, extract, out, BASE, TMP, need, serve, skald


class Provider:
    """Applies each key once, until it forgets it. A request's body has a `ref`, which says what it is for."""

    def __init__(self, lifetime=float("inf"), port=None):
        self.lifetime, self.lock = lifetime, threading.Lock()
        self.answers, self.ledger = {}, []
        self.before = self.after = lambda path, key, body: None  # Each may give an answer in place of the usual one.
        serve(self.answer, port=port)

    def answer(self, path, key, body):
        return self.before(path, key, body) or self.apply(path, key, body)

    def apply(self, path, key, body):
        with self.lock:
            if key not in self.answers or time.time() - self.answers[key][0] > self.lifetime:
                self.ledger.append((path, body.get("ref") or body.get("reference") or body.get("charge"), key))
                self.answers[key] = time.time(), path, body, {"id": f"id-{len(self.ledger)}"}
            _, first_path, first_body, result = self.answers[key]
        if (first_path, first_body) != (path, body):
            return 422, {}
        return self.after(path, key, body) or (200, result)

    def keys(self, ref, path="/charge"):
        """The key of each time that it was applied."""
        return [key for at, what, key in list(self.ledger) if (at, what) == (path, ref)]


def operate(c, *args, **options):
    rc, said = skald(*args, "--dir", c.dir, **options)
    need(rc == 0, f"{args[0]}: {said}")
    return said


def back_up(c, **options):
    folder = tempfile.mkdtemp(dir=TMP)
    operate(c, "backup", "--to", folder, **options)
    return folder


def lose_and_restore(c, backup, *options, **where):
    """Kills the cluster, and has `c` stand for the restored one, whose calls are still held."""
    for i in c.alive():
        c.kill(i)
    c.dir, c.procs = tempfile.mkdtemp(dir=TMP), {}
    said = operate(c, "restore", "--from", backup, "--port", BASE, *options, **where)
    c.file = json.load(open(c.dir + "/cluster.json"))
    c.n = len(c.file["nodes"])
    c.host = {i: "127.0.0.1" for i in range(c.n)}
    c.start_all()
    return said


def stalled_calls(c, key=None):
    return [row for row in c.listing("stalled") if "call" in row and key in (None, row["key"])]


def resolve(c, row, *finding, still_true=True):
    """Gives the command's exit code and output. It waits out an earlier leader's attempt, if it is told to.
    If it is told to look again, it confirms a finding that is still true."""
    after = []
    for _ in range(15):
        rc, said = skald("resolve", f"{row['type']}/{row['key']}", row["call"], *finding, *after, "--dir", c.dir)
        if still_true and "--after-attempt" in said:
            after = ["--after-attempt", re.search(r"--after-attempt (\d+)", said)[1]]
            continue
        if "may still be sent" not in said:
            break
        time.sleep(1)
    return rc, said


def record(c, row, finding):
    """Resolves a call over HTTP, with a finding that a second look would not change. Gives the status."""
    path = f"/v1/admin/resolve/{row['type']}/{row['key']}/{row['call']}"
    once = {"Idempotency-Key": os.urandom(9).hex()}
    status, answer = c.ask("POST", path, finding, once)
    if status == 409 and "afterAttempt" in answer:
        status, _ = c.ask("POST", path, finding | {"afterAttempt": answer["afterAttempt"]}, once)
    return status


def earlier_release(commit):
    return os.environ.get("OLD") or extract(commit)


def compiled_for(checkout, source, number):
    """As the harness's build, but against the libraries of any checkout."""
    folder, classes = tempfile.mkdtemp(dir=TMP), tempfile.mkdtemp(dir=TMP)
    path = os.path.join(folder, os.path.basename(source))
    with open(path, "w") as f:
        for line in open(os.path.join(HERE, source)):
            _, marked, numbers = line.rstrip().partition("// build ")
            if not marked or str(number) in numbers.split(","):
                f.write(line)
    out(JDK + "/bin/javac", "-nowarn", "-proc:none", "-cp", out(checkout + "/bin/build") + "/*", "-d", classes, path)
    return classes


def shards(c):
    return c.ask("GET", "/v1/routes")[1]["shards"]


def split(c, shard):
    def done():
        c.ask("POST", f"/v1/admin/shards/{shard['start']}-{shard['end']}/split")
        return any(each["start"] == shard["start"] and each["end"] < shard["end"] for each in shards(c))

    need(until(done, 40, 1), "a shard did not split")
