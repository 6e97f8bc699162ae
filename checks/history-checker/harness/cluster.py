"""Real Skald processes, made and operated with the `skald` command."""
import http.client
import itertools
import json
import os
import shutil
import signal
import struct
import subprocess
import threading
import time

from network import BASE_PORT, ROUTER, Network, host, http_port, sh
from wire import mono

JAVA, BUILD = os.environ["PROMISE_JAVA"], os.environ["PROMISE_BUILD"]
JARS, CLASSES = f"{BUILD}/jars", f"{BUILD}/classes"


def until(condition, seconds, pause=0.2):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(pause)
    return True


class Node:
    def __init__(self, cluster, entry):
        self.cluster, self.name, self.command = cluster, entry["name"], entry["command"]
        self.number, self.router = int(self.name[1:]), entry.get("router", False)
        self.address = f"{host(self.number)}:{http_port(self.number)}"
        self.folder = cluster.dir / self.name
        self.process, self.leaving = None, False
        self.busy = threading.Lock()  # Held by whichever fault has this node.
        cluster.network.attach(self.number)
        (self.folder / "data").mkdir(exist_ok=True)
        (self.folder / "skew").write_bytes(bytes(24))
        if "power" in cluster.folder.name:  # Its own file system, mounted only in this scenario's namespace.
            sh("truncate", "-s", "900M", str(self.folder / "disk"))
            sh("mkfs.ext4", "-q", "-E", "lazy_itable_init=0", "-d", str(self.folder / "data"), str(self.folder / "disk"))
            self.mount()

    def mount(self):
        sh("mount", "-o", "loop,commit=600", str(self.folder / "disk"), str(self.folder / "data"))

    def lose_cache(self):
        """Keeps only what had reached the block device. The process must be dead."""
        for _ in range(5):  # Again, if the kernel wrote back meanwhile.
            before = (self.folder / "disk").stat().st_mtime_ns
            sh("cp", "--sparse=always", str(self.folder / "disk"), str(self.folder / "disk.cut"))
            if before == (self.folder / "disk").stat().st_mtime_ns:
                break
        sh("umount", str(self.folder / "data"))
        (self.folder / "disk.cut").rename(self.folder / "disk")
        self.mount()

    def set_clock(self, seconds):
        with open(self.folder / "skew", "r+b") as file:
            file.write(struct.pack("q", int(seconds * 1e6)))

    def set_disk(self, sync, read):
        """How many seconds longer each sync and each read takes."""
        with open(self.folder / "skew", "r+b") as file:
            file.seek(8)
            file.write(struct.pack("qq", int(sync * 1e6), int(read * 1e6)))

    def start(self):
        with open(self.cluster.folder / f"{self.name}.log", "a") as log:
            print(f"==== started at {self.cluster.elapsed():.1f} s", file=log, flush=True)
            self.process = subprocess.Popen(["ip", "netns", "exec", self.name, "env", f"LD_PRELOAD={BUILD}/skew.so",
                                             f"SKEW_FILE={self.folder}/skew", *self.command], stdout=log, stderr=log)
        threading.Thread(target=self.note_start, args=[self.process], daemon=True).start()

    def note_start(self, process):
        """A node counts as dead until the last moment at which its peers' port was seen closed."""
        closed, port = mono(), f":{http_port(self.number) + 1:04X}"
        while process.poll() is None:
            now = mono()
            try:
                rows = [line.split() for name in ("tcp", "tcp6") for line in open(f"/proc/{process.pid}/net/{name}")]
            except OSError:
                break
            if any(row[1].endswith(port) and row[3] == "0A" for row in rows):
                break
            closed = now
            time.sleep(0.05)
        self.cluster.note("state", node=self.number, dead=False, since=closed)

    def freeze(self, frozen):
        if not frozen:
            self.cluster.note("state", node=self.number, frozen=False, since=mono())
        self.process.send_signal(signal.SIGSTOP if frozen else signal.SIGCONT)
        if frozen:
            self.cluster.note("state", node=self.number, frozen=True, since=mono())

    def stop(self, how=signal.SIGKILL):
        self.notice_exit()
        self.process.send_signal(how)
        try:
            self.process.wait(20)
        except subprocess.TimeoutExpired:
            self.cluster.note("trouble", what=f"{self.name} outlived SIGTERM by 20 s")
            self.process.kill()
            self.process.wait()
        self.cluster.note("state", node=self.number, dead=True, since=mono())

    def notice_exit(self):
        if self.process.poll() is not None and not self.leaving:
            self.cluster.note("trouble", what=f"{self.name} exited by itself, with status {self.process.returncode}")

    def copy_disk(self):
        """The process must be frozen or dead."""
        shutil.rmtree(self.folder / "old", ignore_errors=True)
        sh("cp", "-a", str(self.folder / "data"), str(self.folder / "old"))

    def replace_disk(self, old):
        shutil.rmtree(self.folder / "data")
        if old:
            (self.folder / "old").rename(self.folder / "data")
        else:
            (self.folder / "data").mkdir()

    def get(self, path, timeout=2, method="GET"):
        """The body of a 200, or None."""
        connection = http.client.HTTPConnection(self.address, timeout=timeout)
        try:
            connection.request(method, path, headers={"Authorization": f"Bearer {self.cluster.admin_token}"})
            answer = connection.getresponse()
            return json.load(answer) if answer.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()


class Cluster:
    def __init__(self, folder, size, settings, bugs, routers=0, replicas=3, regions=()):
        self.folder, self.dir, self.began = folder, folder / "cluster", mono()
        self.events = open(folder / "events.jsonl", "w", buffering=1)
        self.network, self.nodes = Network(self.note), []
        self.step, self.stepping = 0, threading.Lock()
        threading.Thread(target=self.watch_clock, daemon=True).start()
        options = [word for key, value in settings.items() for word in ("--set", f"{key}={value}")]
        options += ["--routers", ",".join(host(size + n + 1) for n in range(routers))] if routers else []
        options += ["--replicas", str(replicas)] if replicas != 3 else []
        self.regions = dict(enumerate(regions, 1))
        options += ["--zones", ",".join(regions), "--home", "a,b"] if regions else []
        for (a, here), (b, there) in itertools.combinations(self.regions.items(), 2):
            if here != there:
                self.network.stretch(a, b, 0.07 if "c" in (here, there) else 0.005)
        if self.skald("init", "--hosts", ",".join(host(n + 1) for n in range(size)), "--tls-by-proxy", "--port", str(BASE_PORT),
                      "--main", "lab.Lab", "--classpath", CLASSES, "--memory", "768MiB", *options,
                      "--app", f"service=http://{ROUTER}:{BASE_PORT}", "--app", f"bugs={bugs}").wait():
            raise SystemExit("skald init failed")
        self.start_new_nodes()

    def elapsed(self):
        return (mono() - self.began) / 1e6

    def note(self, event, **fields):
        self.events.write(json.dumps(dict(event=event, at=round(self.elapsed(), 1), t=mono(), **fields)) + "\n")

    def watch_clock(self):
        """Notes each move of the wall clock against the monotonic one. It lies between `since` and the note."""
        noted, since = None, 0
        while True:
            with self.stepping:
                before, wall, after = mono(), time.time_ns() // 1000 + self.step, mono()
            if after - before < 50:
                if noted is None or abs(wall - before - noted) > 200:
                    noted = wall - before
                    self.note("clock", wall_minus_mono=noted, since=since)
                since = before
            time.sleep(0.002)

    def step_clocks(self, seconds):
        """As if the machine's wall clock had been set forward, which is left alone. No node's may be wrong meanwhile."""
        with self.stepping:
            self.step += int(seconds * 1e6)
            for node in self.nodes:
                node.set_clock(self.step / 1e6)

    def skald(self, command, *words):
        with open(self.folder / "commands.log", "a") as log:
            print(f"==== {self.elapsed():.1f} s: skald", command, *words, file=log, flush=True)
            return subprocess.Popen([JAVA, "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx256m", "-XX:-UsePerfData",
                                     "--enable-native-access=ALL-UNNAMED", "-cp", f"{JARS}/*", "dev.skald.dist.Launcher",
                                     command, "--dir", str(self.dir), *words], stdout=log, stderr=log,
                                    env=os.environ | {"SKALD_JAVA_OPTS": "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"})

    def start_new_nodes(self):
        file = json.loads((self.dir / "cluster.json").read_text())
        self.token, self.admin_token = file["token"], file["adminToken"]
        for entry in file["nodes"]:
            if not (self.folder / f"{entry['name']}.log").exists():
                node = Node(self, entry)
                node.start()
                self.nodes = self.nodes + [node]
        self.publish()

    def command_of(self, name):
        """A deploy changes it."""
        return next(entry["command"] for entry in json.loads((self.dir / "cluster.json").read_text())["nodes"] if entry["name"] == name)

    def retire(self, node):
        self.nodes = [other for other in self.nodes if other is not node]
        self.publish()
        node.stop()

    def publish(self):
        (self.folder / "targets.tmp").write_text(json.dumps([node.address for node in self.nodes]))
        (self.folder / "targets.tmp").rename(self.folder / "targets.json")

    def ask(self, path):
        return next(filter(None, (node.get(path) for node in self.nodes)), None)

    def leading_regions(self):
        """Where the shards are led, as the directory has last heard."""
        return {node["zone"] for node in (self.ask("/v1/admin/nodes") or {}).get("nodes", []) if node["leads"]}

    def steady(self):
        return all(node.get("/health/steady") for node in self.nodes if not node.leaving)

    def settled(self):
        return bool((self.ask("/v1/admin/nodes") or {}).get("settled"))
