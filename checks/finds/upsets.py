"""With DISKS=1, some checks also meet cut links, and empty and old disks."""
import contextlib
import os
import pathlib
import random
import shutil
import signal
import socket
import threading
import time
from harness import BASE, TMP, verdict
from operating import data, describe, empty_disk
from works import split_any

DISKS = bool(os.environ.get("DISKS"))


class Upsets:
    """Starts a cluster whose nodes reach each other through relays. A cut holds bytes back until it heals."""

    def __init__(self, c):
        self.c, self.isolated, self.listeners = c, None, []
        for i in range(c.n):
            port, config = BASE + 10 * (i + 1) + 1, pathlib.Path(c.dir, f"n{i + 1}/node.toml")
            config.write_text(
                config.read_text().replace(f'listen = "127.0.0.1:{port}"', f'listen = "127.0.0.1:{port + 5}"')
            )
            listener = socket.create_server(("127.0.0.1", port))
            self.listeners.append(listener)
            threading.Thread(target=self.relay, args=(listener, i, port + 5), daemon=True).start()
        c.start_all()

    def free_ports(self):
        for listener in self.listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def dialer_of(self, port, listening_port):
        rows = [line.split() for line in pathlib.Path("/proc/net/tcp").read_text().splitlines()]
        with contextlib.suppress(OSError):
            rows += [line.split() for line in pathlib.Path("/proc/net/tcp6").read_text().splitlines()]
        ports = f"{port:04X}", f"{listening_port:04X}"
        sockets = {f"socket:[{row[9]}]" for row in rows if (row[1][-4:], row[2][-4:]) == ports}
        for i, process in list(self.c.procs.items()):
            for file in pathlib.Path(f"/proc/{process.pid}/fd").glob("*"):
                with contextlib.suppress(OSError):
                    if os.readlink(file) in sockets:
                        return i
        raise OSError("the dialer has gone")

    def relay(self, listener, node, port):
        while True:
            try:
                near, address = listener.accept()
            except OSError:
                return
            try:
                nodes = node, self.dialer_of(address[1], listener.getsockname()[1])
                far = socket.create_connection(("127.0.0.1", port))
                for ends in (near, far), (far, near):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.pipe, args=(*ends, nodes), daemon=True).start()
            except OSError:
                near.close()

    def pipe(self, source, target, nodes):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                while self.isolated in nodes:
                    time.sleep(0.05)
                target.sendall(chunk)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def cut_off(self, i):
        self.isolated = i
        time.sleep(random.uniform(5, 7))
        print("its health:", self.c.once(i, "GET", "/health", timeout=2)[0], flush=True)
        self.isolated = None

    def empty_disk(self, i):
        self.c.kill(i)
        empty_disk(self.c, i)
        self.c.start(i)

    def old_disk(self, i):
        c, copy = self.c, TMP + "/old-disk"
        c.procs[i].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, c.procs[i].pid, os.WSTOPPED)
        shutil.copytree(data(c, i), copy)
        c.procs[i].send_signal(signal.SIGCONT)
        c.wait_healthy(30)
        time.sleep(3)
        c.kill(i)
        empty_disk(c, i)
        os.rename(copy, data(c, i))
        c.start(i)

    def run(self):
        for fault in random.sample([self.cut_off, self.cut_off, self.empty_disk, self.old_disk], 4):
            time.sleep(2)
            split_any(self.c)
            node = random.randrange(self.c.n)
            print(f"{fault.__name__} n{node + 1}", flush=True)
            fault(node)
            if not self.c.wait_healthy():
                verdict(False, f"not steady after {fault.__name__}:\n{describe(self.c)}")
