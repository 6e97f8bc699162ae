"""Faults and operators' commands. Only the documents' assumptions are kept: one bad disk, or two with five copies, and one wrong clock."""
import copy
import itertools
import math
import random
import shutil
import signal
import threading
import time
from contextlib import ExitStack, contextmanager

from cluster import CLASSES, until
from network import host, sh


class Nemesis:
    def __init__(self, cluster, seed):
        self.cluster, self.network, self.random = cluster, cluster.network, random.Random(seed)
        self.stop, self.bad_disk, self.hold = threading.Event(), None, (0.5, 6)
        self.targets = lambda: cluster.nodes

    def at_routers(self):
        """A nemesis whose victims are all routers, as is the first node of each cut."""
        aimed = copy.copy(self)
        aimed.targets = lambda: [node for node in self.cluster.nodes if node.router]
        return aimed

    def in_turn(self, faults, rest):
        """Runs each fault once in a shuffled order, again and again, until told to stop."""
        while True:
            for fault in self.random.sample(faults, len(faults)):
                if self.stop.is_set():
                    return
                getattr(self, fault)()
                self.stop.wait(self.random.uniform(*rest))

    def one_at_a_time(self, faults):
        self.hold = (4, 4)
        for fault in faults:
            getattr(self, fault)()
            began = time.monotonic()
            if not until(self.cluster.steady, 120):
                self.cluster.note("trouble", what=f"not steady 120 s after {fault}")
                return
            self.cluster.note("steady", after=fault, seconds=round(time.monotonic() - began, 1))
            time.sleep(3)

    def wait(self):
        time.sleep(self.random.uniform(*self.hold))

    @contextmanager
    def fault(self, name, **fields):
        self.cluster.note("fault", name=name, **fields)
        yield
        self.cluster.note("end", name=name, **fields)

    @contextmanager
    def victims(self, name, count=1):
        with ExitStack() as stack:
            chosen = []
            targets = self.targets()
            for node in self.random.sample(targets, len(targets)):
                if len(chosen) < count and node.busy.acquire(blocking=False):
                    stack.callback(node.busy.release)
                    chosen += [node] if node in self.cluster.nodes else []
            if chosen:
                stack.enter_context(self.fault(name, nodes=[node.name for node in chosen]))
            yield chosen

    # Processes and disks.

    def kill(self, name="kill", count=1, how=signal.SIGKILL):
        with self.victims(name, count) as nodes:
            for node in nodes:
                node.stop(how)
            self.wait()
            for node in nodes:
                node.start()

    def power_cut(self, name="power_cut", count=99):
        with self.victims(name, count) as nodes:
            for node in nodes:
                node.process.send_signal(signal.SIGSTOP)
            for node in nodes:
                node.stop()
            for node in nodes:
                node.lose_cache()
            for node in nodes:
                node.start()

    def power_cut_one(self):
        self.power_cut("power_cut_one", 1)

    def term(self):
        self.kill("term", how=signal.SIGTERM)

    def kill_two(self):
        self.kill("kill_two", 2)

    def kill_all(self):
        self.kill("kill_all", 99)

    def stay_dead(self):
        """Longer than rebuildAfter."""
        with self.victims("stay_dead") as nodes:
            for node in nodes:
                node.stop()
                time.sleep(16)
                node.start()

    @contextmanager
    def frozen(self, nodes):
        for node in nodes:
            node.freeze(True)
        yield
        for node in nodes:
            node.freeze(False)

    def pause(self, name="pause", count=1):
        with self.victims(name, count) as nodes, self.frozen(nodes):
            self.wait()

    def pause_two(self):
        self.pause("pause_two", 2)

    def pause_all(self):
        self.pause("pause_all", 99)

    def stutter(self):
        """Pauses of about an election's time-out."""
        with self.victims("stutter") as nodes:
            for _ in range(5):
                with self.frozen(nodes):
                    time.sleep(self.random.uniform(0.3, 1))
                time.sleep(self.random.uniform(0.02, 0.4))

    def empty_disk(self, name="empty_disk"):
        if self.bad_disk in self.cluster.nodes and not self.bad_disk.get("/health/steady"):
            return
        with self.victims(name) as nodes:
            for node in nodes:
                if name == "old_disk" and not (node.folder / "old").exists():
                    with self.frozen(nodes):
                        time.sleep(0.1)
                        node.copy_disk()
                    time.sleep(3)
                node.stop()
                node.replace_disk(old=name == "old_disk")
                self.bad_disk = node
                self.wait()
                node.start()

    def old_disk(self):
        self.empty_disk("old_disk")

    def two_disks(self, name="two_empty_disks", old=False):
        """For five copies: two nodes die together, and both return with bad disks."""
        if not until(self.cluster.steady, 25):
            return
        with self.victims(name, 2) as nodes:
            for node in nodes:
                node.process.kill()
                node.leaving = True  # Its exit is expected.
            for node in nodes:
                node.stop()
                node.leaving = False
                node.replace_disk(old=old and (node.folder / "old").exists())
            self.wait()
            for node in nodes:
                node.start()

    def two_old_disks(self):
        self.two_disks("two_old_disks", old=True)

    def death_beside_restart(self):
        with self.victims("death_beside_restart", 2) as nodes:
            for node in nodes[1:]:
                node.stop(signal.SIGTERM)
                node.start()
            for node in nodes[:1]:
                node.stop()
                self.wait()
                node.start()

    def death_beside_stall(self):
        with self.victims("death_beside_stall", 2) as nodes, self.frozen(nodes[1:]):
            for node in nodes[:1]:
                node.stop()
                self.wait()
                node.start()

    def part(self, name, change, running=False, also=0):
        """Spoils part of one disk, once the last bad disk is steady. `also` other nodes crash with it."""
        if self.bad_disk in self.cluster.nodes and not until(lambda: self.stop.is_set() or self.bad_disk not in self.cluster.nodes or self.bad_disk.get("/health/steady"), 25) or self.stop.is_set():
            return
        with self.victims(name, 1 + also) as nodes:
            if not nodes:
                return
            node = self.bad_disk = nodes[0]
            if running:
                with self.frozen([node]):
                    change(node, node.folder / "data")
                time.sleep(self.random.uniform(2, 8))
            for each in nodes:
                each.stop()
            if not running:
                change(node, node.folder / "data")
            time.sleep(self.random.uniform(0, 3))
            for each in nodes:
                each.start()
            if self.random.random() < 0.3:  # It crashes again while it is being rebuilt.
                time.sleep(self.random.uniform(2, 6))
                node.stop()
                node.start()

    def some_stores(self, data):
        stores = [p for p in (data / "stores").iterdir() if p.name.isdigit()]
        return self.random.sample(stores, self.random.randint(min(1, len(stores)), len(stores)))

    def lost_store(self, name="lost_store", **how):
        self.part(name, lambda node, data: [shutil.rmtree(p) for p in self.some_stores(data)], **how)

    def lost_store_running(self):
        self.lost_store("lost_store_running", running=True)

    def lost_store_all_crash(self):
        self.lost_store("lost_store_all_crash", also=99)

    def lost_stores(self):
        self.part("lost_stores", lambda node, data: shutil.rmtree(data / "stores"))

    def lost_log(self, name="lost_log", **how):
        self.part(name, lambda node, data: shutil.rmtree(data / "log"), **how)

    def lost_log_all_crash(self):
        self.lost_log("lost_log_all_crash", also=99)

    def lost_map_and_store(self):
        self.part("lost_map_and_store", lambda node, data: [(data / "map").unlink(missing_ok=True)] + [shutil.rmtree(p) for p in self.some_stores(data)])

    def old_part(self, part):
        def change(node, data):
            if (node.folder / "old" / part).exists():
                shutil.rmtree(data / part)
                sh("cp", "-a", str(node.folder / "old" / part), str(data / part))
        self.part("old_" + part, change)

    def old_stores(self):
        self.old_part("stores")

    def old_log(self):
        self.old_part("log")

    def damaged_store(self):
        def change(node, data):
            for store in self.some_stores(data):
                for table in store.glob("*.sst"):
                    with open(table, "r+b") as file:
                        file.truncate(table.stat().st_size // 2)
        self.part("damaged_store", change, running=self.random.random() < 0.5)

    def folder_away(self):
        with self.victims("folder_away") as nodes:
            for node in nodes:
                path = node.folder / self.random.choice(["data", "data/log", "data/stores"])
                if node.get("/v1/admin/node") and path.exists():
                    path.rename(f"{path}.away")
                    self.wait()
                    path.with_name(path.name + ".away").rename(path)

    def copy_disks(self):
        """For old_disk to bring back much later, across splits and moves."""
        for node in self.cluster.nodes:
            with node.busy, self.frozen([node]):
                time.sleep(0.1)
                node.copy_disk()

    def all_disks_old(self):
        """Breaks the assumption on purpose, so acknowledged writes must be reported lost."""
        with self.victims("all_disks_old", 99) as nodes:
            for old in (False, True):
                for node in nodes:
                    node.stop()
                for node in nodes:
                    node.replace_disk(old=True) if old else node.copy_disk()
                    node.start()
                until(self.cluster.steady, 60)
                time.sleep(3)

    def wrong_clock(self):
        """Always the first node's, and by so little that what it delays still comes within the run."""
        node, seconds = self.cluster.nodes[0], self.random.choice([-60, -3, -1, 1, 3, 8])
        with self.fault("wrong_clock", nodes=[node.name], seconds=seconds):
            node.set_clock(seconds)
            time.sleep(self.random.uniform(4, 12))
            node.set_clock(0)

    def step_clocks(self):
        with self.fault("step_clocks"):
            self.cluster.step_clocks(0.86)

    def far_clock(self):
        """So far out that it is used only where all three replicas stay in touch."""
        node, seconds = self.random.choice(self.cluster.nodes), self.random.choice([-86_400, 86_400, 40 * 86_400])
        with self.fault("far_clock", nodes=[node.name], seconds=seconds):
            node.set_clock(seconds)
            time.sleep(self.random.uniform(4, 12))
            node.set_clock(0)
            time.sleep(3)

    def two_clocks(self):
        """A wrong clock, and only one right one to outvote it."""
        wrong, *others = self.cluster.nodes
        dead, seconds = self.random.choice(others), self.random.choice([-3, 3])
        with dead.busy, self.fault("two_clocks", nodes=[wrong.name, dead.name], seconds=seconds):
            wrong.set_clock(seconds)
            dead.stop()
            time.sleep(7)
            dead.start()
            time.sleep(3)
            wrong.set_clock(0)

    def clock_set_at_restart(self):
        """A fast clock is set as its node restarts, while a second node is dead, and at times behind a slow link."""
        wrong, *others = self.cluster.nodes
        dead, delay = self.random.choice(others), self.random.choice([0, 0.05, 0.3, 0.7])
        if not until(self.cluster.steady, 40):
            return
        with wrong.busy, dead.busy, self.fault("clock_set_at_restart", nodes=[wrong.name, dead.name], delay=delay):
            wrong.set_clock(20)
            time.sleep(2)
            dead.stop()
            time.sleep(3)
            heal = delay and self.network.slow(wrong.number, delay)
            wrong.stop()
            wrong.set_clock(0)
            wrong.start()
            time.sleep(self.random.uniform(0, 12))
            dead.start()
            time.sleep(6)
            if heal:
                heal()

    def slow_disk(self, name="slow_disk", count=1):
        nodes = self.random.sample(self.cluster.nodes, min(count, len(self.cluster.nodes)))
        sync, read = self.random.choice([(0.03, 0), (0.3, 0.002), (1.5, 0), (0, 0.005), (0.02, 0.03), (0, 0.3)][:4 if count > 1 else 6])
        with self.fault(name, nodes=[node.name for node in nodes], sync=sync, read=read):
            for node in nodes:
                node.set_disk(sync, read)
            self.wait()
            for node in nodes:
                node.set_disk(0, self.cluster.usual_read)

    def slow_disks(self):
        self.slow_disk("slow_disks", 99)

    def death_and_restart(self):
        """One node dies, and once it is out another restarts."""
        with self.victims("death_and_restart", 2) as nodes:
            for node in nodes:
                node.stop()
                time.sleep(self.random.uniform(0.2, 5) if node is nodes[0] else 0)
            for node in reversed(nodes):
                node.start()
                self.wait()

    def long_pair(self):
        """Long enough for other faults to meet a relayed link."""
        a, b = self.shuffled()[:2]
        with self.fault("long_pair", what=[a, b]):
            heal = self.network.cut([(a, b), (b, a)][:self.random.choice([1, 2])], self.random.choice(["drop", "reset"]))
            self.stop.wait(self.random.uniform(8, 16))
            heal()

    def service_down(self):
        with self.fault("service_down"):
            (self.cluster.folder / "service-down").touch()
            self.wait()
            (self.cluster.folder / "service-down").unlink()

    # The network.

    def shuffled(self):
        nodes, targets = self.random.sample(self.cluster.nodes, len(self.cluster.nodes)), self.targets()
        return [node.number for node in sorted(nodes, key=lambda node: node not in targets)]

    def during(self, name, what, begin):
        with self.fault(name, what=what):
            heal = begin()
            self.wait()
            heal()

    def between(self, name, left, right, how="drop", both=True):
        links = list(itertools.product(left, right)) + list(itertools.product(right, left)) * both
        self.during(name, [left, right], lambda: self.network.cut(links, how))

    def isolate(self, name="isolate", how="drop", both=True):
        one, *rest = self.shuffled()
        self.between(name, [one], rest, how, both)

    def isolate_reset(self):
        self.isolate("isolate_reset", "reset")

    def mute(self):
        self.isolate("mute", both=False)

    def lossy(self):
        self.isolate("lossy", "lossy")

    def deaf(self, name="deaf", how="drop"):
        one, *rest = self.shuffled()
        self.between(name, rest, [one], how, both=False)

    def undialable(self):
        self.deaf("undialable", "dial")

    def pair(self):
        shard = self.random.choice((self.cluster.ask("/v1/admin/node") or {}).get("shards") or [{"nodes": [0, 1]}])
        a, b = self.random.sample(shard["nodes"], 2)  # Two that share a shard.
        self.between("pair", [a + 1], [b + 1])

    def halves(self):
        nodes = self.shuffled()
        self.between("halves", nodes[:len(nodes) // 2], nodes[len(nodes) // 2:])

    def from_some(self):
        """One node loses about half of its peers."""
        one, *rest = self.shuffled()
        self.between("from_some", [one], self.random.sample(rest, len(rest) // 2), both=self.random.random() < 0.5)

    def targets_apart(self):
        links = list(itertools.permutations([node.number for node in self.targets()], 2))
        self.during("targets_apart", links, lambda: self.network.cut(links))

    def shatter(self):
        links = list(itertools.permutations(self.shuffled(), 2))
        self.during("shatter", "every link", lambda: self.network.cut(links))

    def bridge(self):
        nodes = self.shuffled()[1:]
        self.between("bridge", nodes[:len(nodes) // 2], nodes[len(nodes) // 2:])

    def row_and_column(self):
        """Cuts a node from about the peers that it has in a square grid."""
        one, *rest = self.shuffled()
        width = math.ceil(math.sqrt(len(rest) + 1))
        near = [n for n in rest if (n - 1) // width == (one - 1) // width or (n - one) % width == 0]
        self.between("row_and_column", [one], near)

    def random_links(self):
        links = [link for link in itertools.permutations(self.shuffled(), 2) if self.random.random() < 0.2]
        how = self.random.choice(["drop", "dial"])
        self.during("random_links", [how, links], lambda: self.network.cut(links, how))

    def flap(self):
        with self.fault("flap"):
            for _ in range(6):
                one, *rest = self.shuffled()
                heal = self.network.cut([(one, n) for n in rest] + [(n, one) for n in rest], self.random.choice(["drop", "reset"]))
                time.sleep(self.random.uniform(0.3, 1.2))
                heal()

    def slow(self):
        one, seconds = self.shuffled()[0], self.random.choice([0.05, 0.2, 0.5, 1.2])
        self.during("slow", [one, seconds], lambda: self.network.slow(one, seconds))

    def narrow(self):
        one = self.shuffled()[0]
        self.during("narrow", one, lambda: self.network.narrow(one))

    def home_cut_off(self):
        """Region a is cut off, and b takes over. A survivor restarts meanwhile, which stops its shards until it is back."""
        home = [n for n, region in self.cluster.regions.items() if region == "a"]
        rest = [n for n in self.cluster.regions if n not in home]
        with self.fault("home_cut_off", what=home):
            heal = self.network.cut([link for pair in itertools.product(home, rest) for link in (pair, pair[::-1])])
            time.sleep(6)
            self.expect_leaders_in("b")
        survivor = self.cluster.nodes[self.random.choice(rest) - 1]
        with survivor.busy, self.fault("survivor_restarts", nodes=[survivor.name]):
            survivor.stop()
            survivor.start()
            if not until(lambda: survivor.get("/health"), 60):
                self.cluster.note("trouble", what=f"{survivor.name} waits for the region that is cut off")
            time.sleep(4)
        with self.fault("home_returns"):
            heal()
            self.expect_leaders_in("a")

    def expect_leaders_in(self, region):
        if not until(lambda: self.cluster.leading_regions() == {region}, 90, 1):
            self.cluster.note("trouble", what=f"shards are led in {self.cluster.leading_regions()}, not in {region}")

    # An operator, who repeats a command that fails, since faults go on meanwhile.

    def command(self, *words, tries=6):
        for _ in range(tries):
            process = self.cluster.skald(words[0], "--plain-http", *words[1:])
            if not until(lambda: process.poll() is not None, 240):
                process.kill()
                self.cluster.note("trouble", what=f"skald {' '.join(words)} took over 240 s")
                return False
            self.cluster.note("command", name=words[0], words=words, status=process.returncode)
            if process.returncode == 0:
                return True
            time.sleep(1)
        return False

    def add_node(self, *options):
        number = len(list(self.cluster.folder.glob("n*.log"))) + 1
        self.command("add-node", "--host", host(number), *options, tries=30)
        self.cluster.start_new_nodes()

    def add_router(self):
        self.add_node("--router")

    def split(self):
        shards = (self.cluster.ask("/v1/admin/node") or {}).get("shards", [])
        if shards:
            self.command("split", str(self.random.choice(shards)["shard"]), tries=2)

    def quick_split(self):
        """Over HTTP, and asked for again and again until it is taken, so that it begins in a short calm."""
        while not self.stop.wait(0.3):
            node = self.random.choice(self.cluster.nodes)
            shards = (node.get("/v1/routes") or {}).get("shards")
            shard = shards and self.random.choice(shards)
            if shard and node.get(f"/v1/admin/shards/{shard['start']}-{shard['end']}/split", method="POST"):
                return self.cluster.note("command", name="split", status=0)

    def drain(self):
        node = self.random.choice(self.targets())
        if self.command("drain", node.name):
            time.sleep(self.random.uniform(3, 12))
            self.command("drain", node.name, "--undo", tries=30)

    def remove_node(self):
        node = self.random.choice(self.targets())
        node.leaving = True
        if self.command("remove-node", node.name, tries=12):
            time.sleep(3)  # Clients go on asking it, which must not give them stale answers.
            with node.busy:
                self.cluster.retire(node)

    def switch_home(self):
        for order in ("b,a", "a,b"):
            with self.fault("switch_home", what=order):
                self.command("home", order)
                self.expect_leaders_in(order[0])

    def five_copies(self, copies=5):
        """Returns once the first shard has changed, so that the next step meets the rest."""
        self.command("replicas", str(copies), tries=30)
        until(lambda: (nodes := self.cluster.ask("/v1/admin/nodes")) and nodes["resizing"] < nodes["shards"], 120)

    def three_copies(self):
        self.five_copies(3)

    def resized(self):
        if not until(lambda: (self.cluster.ask("/v1/admin/nodes") or {}).get("resizing") == 0, 240):
            self.cluster.note("trouble", what="some shards never get their number of copies")

    def lead_nothing(self):
        node = self.random.choice(self.cluster.nodes)
        self.command("lead-nothing", node.name)
        self.wait()
        self.command("lead-nothing", node.name, "--undo", tries=30)

    def pause_handler(self):
        """Of events, schedules or callbacks, which must all be kept."""
        handler = self.random.choice(["msg", "fire", "answered", "ended"])
        with self.fault("pause_handler", what=handler):
            for verb in ("pause", "resume"):
                until(lambda: self.random.choice(self.cluster.nodes).get(f"/v1/admin/{verb}/log/{handler}", 30, "POST"), 120)
                self.wait()

    def backup(self):
        self.command("backup", "--to", str(self.cluster.dir / "backups"), "--keep", "2", tries=1)

    def deploy(self):
        """A build that differs only by a resource."""
        build = shutil.copytree(CLASSES, self.cluster.dir / f"build{time.monotonic_ns()}")
        (build / "stamp").write_text(build.name)
        self.rolling_restart("upgrade", "--classpath", str(build))

    def rolling_restart(self, command="restart", *words):
        asks = self.cluster.folder / "restart-asks"
        asks.mkdir(exist_ok=True)
        process = self.cluster.skald(command, "--plain-http", *words, "--", "touch", f"{asks}/{{name}}")
        while process.poll() is None:
            for node in self.cluster.nodes:
                if (asks / node.name).exists():
                    (asks / node.name).unlink()
                    with node.busy, self.fault("rolling_restart", nodes=[node.name]):
                        node.stop(signal.SIGTERM)
                        node.command = self.cluster.command_of(node.name)
                        node.start()
            time.sleep(0.1)
        self.cluster.note("command", name=command, status=process.returncode)
