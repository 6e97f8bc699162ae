"""The link between n2 and n3 is cut, and an operator has both lead nothing. If `skald guard` then says that any one node may
stop, n1 is stopped with SIGTERM. It fails if objects can then not be read. CONTROL=1 leaves the link whole."""
import concurrent.futures
import contextlib
import signal
import socket
import subprocess
import time
import urllib.request
from harness import BASE, CHECKOUT, CONTROL, PROCS, need, until, verdict
from operating import run
from upsets import Upsets
from works import BOXES, cluster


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


def guard_passes():
    with contextlib.suppress(OSError):
        return urllib.request.urlopen(f"http://127.0.0.1:{BASE + 96}/health", timeout=10).status == 200


c = cluster(start=False)
links = Links(c)
urls = ",".join(node["http"] for node in c.file["nodes"])
PROCS.append(
    subprocess.Popen(
        [CHECKOUT + "/bin/skald", "guard", "--port", str(BASE + 96), "--url", urls], stdout=subprocess.DEVNULL
    )
)
need(until(guard_passes, 30), "the guard does not pass on a sound cluster")
links.cut = None if CONTROL else {1, 2}
time.sleep(3)
run(c, "lead-nothing", "n2")
run(c, "lead-nothing", "n3")
time.sleep(10)
if not until(guard_passes, 20, 1):
    verdict(not CONTROL, "the guard lets no node stop")
c.kill(0, signal.SIGTERM)
with concurrent.futures.ThreadPoolExecutor(len(BOXES)) as pool:
    statuses = list(pool.map(lambda box: c.ask("GET", "/v1/objects/box/" + box, seconds=15)[0], BOXES))
verdict(
    set(statuses) == {200},
    f"the guard let n1 stop; in 15 s, {statuses.count(200)} of {len(BOXES)} objects could be read",
)
