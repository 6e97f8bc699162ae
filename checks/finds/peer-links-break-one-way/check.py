"""Peers reach each node through a relay, under mixed work. Open connections go deaf in one direction or both, or are
closed at one end only, and a node restarts without its peers being told. New connections always work.
It fails if a node does not reach every shard again within 15 s, or if any acknowledged work is lost or repeated."""
import contextlib
import pathlib
import socket
import threading
import time
from harness import BASE, until, verdict
from works import BOXES, Works, cluster, pause, restart

links = []


class Link:
    """End 0 dialed. What comes from a muted end is dropped, and so is its closing."""

    def __init__(self, *ends):
        self.ends, self.muted = ends, set()
        for side in 0, 1:
            threading.Thread(target=self.pipe, args=(side,), daemon=True).start()

    def pipe(self, side):
        with contextlib.suppress(OSError):
            while data := self.ends[side].recv(65536):
                if side not in self.muted:
                    self.ends[1 - side].sendall(data)
        if side not in self.muted:
            self.close(1 - side)

    def close(self, side):
        with contextlib.suppress(OSError):
            self.ends[side].shutdown(socket.SHUT_RDWR)


def relay(listener, port):
    while True:
        dialer = listener.accept()[0]
        try:
            ends = dialer, socket.create_connection(("127.0.0.1", port))
            for end in ends:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            links.append(Link(*ends))
        except OSError:
            dialer.close()


def damage(muted, closed=()):
    for link in list(links):
        link.muted.update(muted)
        for side in closed:
            link.close(side)


def serves():
    return all(c.once(i, "GET", "/v1/objects/box/" + box, timeout=2)[0] == 200 for i in range(3) for box in BOXES)


def recover(fault):
    began = time.time()
    if not until(serves, 15):
        verdict(False, f"no service for 15 s after {fault}")
    print(f"{fault}: served after {time.time() - began:.1f} s", flush=True)
    if not c.wait_healthy(30):
        verdict(False, f"not steady for 30 s after {fault}")
    time.sleep(3)


c = cluster("--loops", 2, "--shards", 6, start=False)
for i in range(3):
    port, config = BASE + 10 * (i + 1) + 1, pathlib.Path(c.dir, f"n{i + 1}/node.toml")
    text = config.read_text().replace(f'listen = "127.0.0.1:{port}"', f'listen = "127.0.0.1:{port + 5}"')
    config.write_text(text.replace("loops = 2", f"loops = {(3, 1, 2)[i]}"))
    threading.Thread(target=relay, args=(socket.create_server(("127.0.0.1", port)), port + 5), daemon=True).start()
c.start_all()
works = Works(c)
works.start(3)
recover("nothing")
for muted, closed in ([0], []), ([1], []), ([0, 1], []), ([0, 1], [0]), ([0, 1], [1]), ([], [0, 1]):
    damage(muted, closed)
    recover(f"ends {muted} muted and {closed} closed")
for i in 0, 2:
    pause(c, i, 6)
    recover(f"a pause of n{i + 1}")
    damage([0, 1])
    restart(c, i)
    until(lambda i=i: c.healthy(i, "/health/alive"), 60)
    recover(f"an unheard restart of n{i + 1}")
works.stop()
works.audit()
