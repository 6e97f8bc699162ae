"""The link between n2 and n3 is cut, and both lead nothing, so n1 says that it is not safe to stop. It fails if
`skald restart` stops n1 all the same, and writes then fail. CONTROL=1 leaves the link whole."""
import contextlib
import os
import signal
import socket
import sys
import time
from harness import BASE, CONTROL, Cluster, Offer, need, serve, skald, verdict
from operating import QUICK_JVM, run
from upsets import Upsets

ASK = f"import sys, urllib.request; urllib.request.urlopen('http://127.0.0.1:{BASE}/' + sys.argv[1], b'')"
safe = {}


class Links(Upsets):
    cut = None

    def pipe(self, source, target, nodes):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                while self.cut == set(nodes):
                    time.sleep(0.05)
                target.sendall(chunk)
        for end in source, target:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def restart(path, key, body):
    node = int(path[2:]) - 1
    safe[path[1:]] = c.once(node, "GET", "/health/safe-to-stop")[0]
    c.kill(node, signal.SIGTERM)
    time.sleep(8)  # Its machine reboots.
    c.start(node)
    return 200, {}


def deposit(i):
    return c.call(f"wallet/w{i % 50}/deposit", {"amount": 1}, seconds=3)[0] == 200


os.environ["no_proxy"] = "127.0.0.1"
serve(restart)
c = Cluster(options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM, start=False)
links = Links(c)
run(c, "lead-nothing", "n2")
run(c, "lead-nothing", "n3")
time.sleep(8)
links.cut = None if CONTROL else {1, 2}
time.sleep(5)
need(all(map(deposit, range(20))), "writes fail before the restart")
load = Offer(10, deposit)
rc, said = skald("restart", "--timeout", 40, "--dir", c.dir, "--", sys.executable, "-c", ASK, "{name}")
print(said)
rows = load.stop()
failed = sum(not ok for due, seconds, ok in rows)
verdict(
    not failed,
    f"restart exited with {rc}, and stopped nodes whose safe-to-stop gave {safe}; {failed} of {len(rows)} writes failed",
)
