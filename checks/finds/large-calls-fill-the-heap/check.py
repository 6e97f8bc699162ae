"""One node with the least memory leads 48 shards. Each of 60 objects sends 2 MB to each of eight services, which take
2 s to answer. The node must not halt, and every call must be made. CONTROL=1 has three shards."""
import http.server
import threading
import time
from harness import BASE, CONTROL, Cluster, javac, until, verdict

keys = set()


class Post(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        time.sleep(2)
        keys.add(self.headers["Idempotency-Key"])
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")


http.server.ThreadingHTTPServer.request_queue_size = 1024
post = http.server.ThreadingHTTPServer(("127.0.0.1", BASE + 99), Post)
post.handle_error = lambda *_: None
threading.Thread(target=post.serve_forever, daemon=True).start()
options = ["--shards", 3 if CONTROL else 48, "--loops", 2]
c = Cluster("Uploads", javac("Uploads.java"), nodes=1, options=options, jvm=[f"-Dpost=http://127.0.0.1:{BASE + 99}/"])
for i in range(60):
    if c.alive():
        c.call(f"box/b{i}/work", {}, seconds=10)
began = time.time()
until(lambda: not c.alive() or len(keys) == 480, 120)
verdict(
    c.alive() and len(keys) == 480,
    f"the node {'ran' if c.alive() else 'halted'}, and made {len(keys)} of 480 calls in {time.time() - began:.0f} s",
)
