"""Three nodes have the least memory and 48 shards, and one is down. For 20 s each, 64 clients ask for a kind of work whose
values are just within the limits. Then the third node catches up. No node may halt or pass its memory, and all accepted
work must end. KINDS, SHARDS and LOOPS change the load."""
import collections
import http.server
import os
import random
import threading
import time
from harness import BASE, Cluster, javac, until, verdict

TEXT = os.urandom(500_000).hex()


class Post(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        time.sleep(1)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")


def request(kind):
    box = f"/v1/objects/box/b{random.randrange(200)}"
    body = {"kind": kind, "text": TEXT[: {"slow": None, "sagas": None, "steps": 30_000}.get(kind, 0)]}
    if kind == "reads":
        return "GET", box
    return (
        ("PUT", "/v1/sagas/spread/" + os.urandom(8).hex(), body)
        if kind in ("sagas", "steps")
        else ("POST", box + "/work", body)
    )


def client(kind, end, answers):
    while time.time() < end and len(c.alive()) == 2:
        status = c.ask(*request(kind), seconds=0, raw=True)[0]
        answers[status] += 1
        time.sleep(0 if status in (200, 202) else 0.5)


def ended():
    boxes = [c.state(f"box/b{i}") for i in range(200)]
    if not all(isinstance(box, dict) for box in boxes):
        return False
    return sum(box["sent"] - box["received"] for box in boxes) == 0 and not c.listing("running")


post = http.server.ThreadingHTTPServer(("127.0.0.1", BASE + 99), Post)
post.handle_error = lambda *_: None
threading.Thread(target=post.serve_forever, daemon=True).start()
options = ["--shards", os.environ.get("SHARDS", 48), "--loops", os.environ.get("LOOPS", 2)]
c = Cluster("Loads", javac("Loads.java"), options=options, jvm=[f"-Dpost=http://127.0.0.1:{BASE + 99}/"])
c.kill(2, 15)
for kind in os.environ.get("KINDS", "states reads slow steps events sagas schedules calls").split():
    answers = collections.Counter()
    clients = [threading.Thread(target=client, args=(kind, time.time() + 20, answers)) for _ in range(64)]
    for thread in clients:
        thread.start()
    for thread in clients:
        thread.join()
    print(kind, dict(answers), "peaks", [c.rss(i) for i in c.alive()], flush=True)
c.start(2)
began = time.time()
steady = until(lambda: len(c.alive()) < 3 or c.healthy(2, "/health/steady"), 120, 1)
done = until(lambda: len(c.alive()) < 3 or ended(), 60, 2)
peaks = [c.rss(i) for i in c.alive()]
verdict(
    len(peaks) == 3 and steady and done and max(peaks) <= 768,
    f"{3 - len(peaks)} nodes halted; peaks {peaks} MiB; steady {steady} and all ended {done} after {time.time() - began:.0f} s",
)
