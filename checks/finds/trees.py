"""Clients of Trees.java, its bank, and an audit of every saga of every tree."""
import collections
import concurrent.futures
import itertools
import random
import threading
import time
from urllib.parse import quote
from harness import BASE, CHECKOUT, Cluster, serve, until, verdict
from operating import QUICK_JVM, errors
from restoring import compiled_for
from works import BOXES, UNANSWERED

CHILD = {"root": "limb", "limb": "leaf", "rush": "twig", "timed": "twig"}
NAMES = ["", "a", "a.b", "~", "%7E", "%", "a/b", "..", "é 漢", "a~limb.kids.a", "?#", "x:y", "😀"]


def cluster(*options, indexed=False, **more):
    options = ["--provider", f"http://127.0.0.1:{BASE}", *options]
    return Cluster("Trees", compiled_for(CHECKOUT, "../Trees.java", 1 + indexed), options=options, jvm=QUICK_JVM, **more)


def part(name="", traits="", plain=0, kids=()):
    return {"name": name, "traits": traits, "plain": plain, "kids": list(kids)}


def any_part(kind, name=""):
    odds = {"pays": 0.4, "waits": 0.1, "fails": 0.03}
    names = random.sample(NAMES, random.randrange(5)) if kind in CHILD else []
    plain = 300 if kind in CHILD and random.random() < 0.006 else 0
    traits = " ".join(trait for trait, share in odds.items() if random.random() < share)
    return part(name, traits, plain, [any_part(CHILD[kind], each) for each in names])


def members(kind, id, body, parent=None):
    yield kind, id, body, parent
    for kid in [part(str(i)) for i in range(body["plain"])] + body["kids"]:
        item = kid["name"] and "." + kid["name"].replace("%", "%25").replace("~", "%7E")
        yield from members(CHILD[kind], f"{id}~{kind}.kids{item}", kid, id)


def path(kind, id):
    return f"/v1/sagas/{kind}/{quote(id, safe='')}"


def read_book(c):
    """For each line, its words and their times."""
    lines = {}
    for box in BOXES:
        after = ""
        while page := c.ask("POST", f"/v1/objects/box/{box}/read", {"after": after})[1]["lines"]:
            lines |= {line["name"]: [word.split("@") for word in line["words"].split()] for line in page}
            if after == page[-1]["name"]:
                break
            after = page[-1]["name"]
    return lines


class Trees:
    def __init__(self, c):
        self.c, self.ids, self.wrong, self.going, self.threads = c, itertools.count(), [], False, []
        self.trees, self.acknowledged, self.seen, self.cancels = {}, {}, {}, {}
        self.keys, self.fails = collections.defaultdict(set), lambda ref: random.random() < 0.02
        serve(self.bank)

    def bank(self, route, key, body):
        self.keys[route, body["ref"]].add(key)
        time.sleep(random.choices([0, 0.3, 1.5], [85, 13, 2])[0])
        return (500 if self.fails(body["ref"]) else 200), {}

    def plant(self, kind, id, body, wait=0):
        self.trees[id] = kind, body
        status, saga = self.c.ask("PUT", path(kind, id), body, {"Prefer": f"wait={wait}"}, seconds=8)
        if status in (200, 202):
            self.acknowledged[id] = time.time()
        elif status not in UNANSWERED:
            self.wrong.append(f"the start of {id} got {status} {saga}")
        if status == 200:
            self.seen[id] = saga["status"], time.time()

    def cancel(self, kind, id):
        self.cancels[id] = self.c.ask("POST", path(kind, id) + "/cancel", {}, seconds=3)[0]

    def any_tree(self):
        kind, id, cancels = random.choice(["root", "root", "rush"]), f"t{next(self.ids)}", random.random() < 0.25
        self.plant(kind, id, any_part(kind), 0 if cancels else 1)
        time.sleep(random.random() / 5)
        if cancels:
            self.cancel(kind, id)

    def signal_all(self):
        status, page = self.c.ask("GET", "/v1/admin/running?limit=1000", seconds=2)
        self.signal(page["sagas"] if status == 200 else [])
        time.sleep(1)

    def signal(self, rows):
        for row in rows:
            if row.get("step") == "go":
                self.c.ask("POST", path(row["type"], row["id"]) + "/signals/go", {}, seconds=0)
        return rows

    def start(self, clients=10):
        def repeat(work):
            while self.going:
                work()

        self.going = True
        for work in [self.any_tree] * clients + [self.signal_all]:
            self.threads.append(threading.Thread(target=repeat, args=(work,), daemon=True))
            self.threads[-1].start()

    def stop(self):
        self.going = False
        for thread in self.threads:
            thread.join()

    def forget_since(self, moment):
        self.acknowledged = {id: at for id, at in self.acknowledged.items() if at < moment}
        self.seen = {id: seen for id, seen in self.seen.items() if seen[1] < moment}
        self.cancels = dict.fromkeys(self.cancels, 0)

    def judge(self, id, book, restored):
        kind, body = self.trees[id]
        tree = list(members(kind, id, body))
        status, root = self.c.ask("GET", path(kind, id))
        if status != 200:
            if status != 404 or id in self.acknowledged or any(each[1] in book for each in tree):
                yield f"{id} gets {status}"
            return
        done = root["status"] == "completed"
        outcome, seen_at = self.seen.get(id, (root["status"], time.time()))
        fails = any("fails" in each[2]["traits"] for each in tree)
        if outcome != root["status"] or done and (fails or self.cancels.get(id) == 200):
            yield f"{id} is {root}, though it failed, was cancelled, or was seen to end otherwise"
        rushed = kind == "rush"
        causes = {"meant to fail": fails, "cancelled": id in self.cancels, "not decided": rushed, "in time": rushed}
        if not done and not any(holds and cause in root.get("reason", "") for cause, holds in causes.items()):
            yield f"{id} has no cause to be {root}"
        for _, name, each, parent in tree:
            words, last = [word for word, _ in book.get(name, [])], int(book.get(name, [("", 0)])[-1][1])
            if words not in ([["held", "finished"]] if done else [[], ["held", "undone"]]):
                yield f"{name} has {words}, and its root is {root}"
            elif last > seen_at * 1000 + 1 or words and parent and last > int(book[parent][-1][1]):
                yield f"{name} had its last effect after its parent's, or after its root was seen to end"
            money = ("/charge", name) in self.keys, ("/refund", name) in self.keys
            if not restored and money != (("pays" in each["traits"], False) if done else (money[0], money[0])):
                yield f"{name} has (charged, refunded) {money}, and its root is {root}"
        for type, name, _, _ in random.sample(tree, min(len(tree), 6)):
            status, saga = self.c.ask("GET", path(type, name))
            if (status != 404 or name in book) and saga.get("status") != root["status"]:
                yield f"{name} is {saga}, and its root is {root}"

    def audit(self, restored=False, seconds=70):
        c = self.c
        self.wrong += [f"n{i + 1} exited with {p.poll()}" for i, p in c.procs.items() if p.poll() is not None]
        if not c.wait_healthy(45):
            verdict(False, f"the nodes are not steady: {self.wrong[:5]} {errors(c)[:5]}")
        if not until(lambda: not self.signal(c.listing("running")), seconds, 1):
            running = c.listing("running")
            self.wrong.append(f"{len(running)} sagas still run, such as {running[:3]}")
        book = read_book(c)
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            for faults in pool.map(lambda id: list(self.judge(id, book, restored)), self.trees):
                self.wrong += faults
        self.wrong += [f"{call} was made under {keys}" for call, keys in list(self.keys.items()) if len(keys) > 1]
        self.wrong += [f"stalled: {row}" for row in c.listing("stalled")]
        print(*errors(c)[:5], sep="\n")
        verdict(
            not self.wrong,
            f"{len(self.trees)} trees, {len(book)} sagas and {len(self.keys)} calls:"
            f" {len(self.wrong)} faults {self.wrong[:6]}",
        )
