"""Clients of Works.java that record what they are told, its bank, and an audit of both against the cluster."""
import collections
import concurrent.futures
import itertools
import os
import random
import signal
import threading
import time
from harness import BASE, CHECKOUT, Cluster, serve, until, verdict
from operating import QUICK_JVM, errors
from restoring import compiled_for

BOXES = [f"b{i}" for i in range(24)]
UNANSWERED = (0, 429, 503)


def classes(checkout=CHECKOUT):
    return compiled_for(checkout, "../Works.java", 1)


def cluster(*options, checkout=CHECKOUT, **more):
    options = ["--provider", f"http://127.0.0.1:{BASE}", *options]
    return Cluster("Works", classes(checkout), options=options, jvm=QUICK_JVM, checkout=checkout, **more)


def pad(size):
    return os.urandom(size // 2).hex()


def job(id, width=2, **more):
    plain = {"resultSize": 0, "charges": 1, "waits": False, "fails": False, "pad": ""}
    return {"id": id, "boxes": random.choices(BOXES, k=width)} | plain | more


def split_any(c):
    status, routes = c.ask("GET", "/v1/routes", seconds=2)
    if status == 200:
        shard = random.choice(routes["shards"])
        c.ask("POST", f"/v1/admin/shards/{shard['start']}-{shard['end']}/split", seconds=2)


def restart(c, *nodes, down=0):
    for i in nodes:
        c.procs[i].kill()
    time.sleep(down)
    for i in nodes:
        c.procs[i].wait()
        c.start(i)


def pause(c, i, seconds):
    c.procs[i].send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    c.procs[i].send_signal(signal.SIGCONT)


class Works:
    def __init__(self, c):
        self.c, self.ids, self.wrong, self.threads, self.going = c, itertools.count(), [], [], False
        self.jobs, self.lines, self.steered, self.seen = {}, {}, {}, {}
        self.acknowledged, self.unanswered = {}, []
        self.keys, self.bank_is_down, self.scans = collections.defaultdict(set), False, 0
        serve(self.bank)

    def bank(self, path, key, body):
        self.keys[path, body["ref"]].add(key)
        time.sleep(random.choices([0, 0.3, 2.5], [80, 17, 3])[0])
        return (500, {}) if self.bank_is_down or random.random() < 0.02 else (200, {"id": "paid:" + body["ref"]})

    def request(self, name, method, path, body, headers=None):
        """Repeats it until it is answered, or the load stops."""
        headers = {"Idempotency-Key": name} if headers is None else headers
        while True:
            status, answer = self.c.ask(method, path, body, headers, seconds=1)
            if status not in UNANSWERED or not self.going:
                break
        if status in (200, 202):
            self.acknowledged[name] = time.time()
        elif status in UNANSWERED:
            self.unanswered.append((name, method, path, body, headers))
        elif status != 409 or not name.endswith("/steer"):
            self.wrong.append(f"{name}: {method} {path} got {status} {answer}")
        return status in (200, 202) and (answer or True)

    def tell(self, handler, id, words, box=None, **body):
        self.lines[id] = words
        self.request(id, "POST", f"/v1/objects/box/{box or random.choice(BOXES)}/{handler}", {"id": id} | body)

    def begin(self, body, kind="job", starter=None, steer=None):
        id = body["id"]
        path = f"/v1/sagas/{kind}/{id}"
        self.jobs[id] = body | {"pad": "", "kind": kind, "starter": starter}
        if starter:
            answer = self.request(id, "POST", f"/v1/objects/box/{starter}/begin", {"job": body})
        else:
            answer = self.request(id, "PUT", path, body, {"Prefer": "wait=1"} if random.random() < 0.3 else {})
            if answer and answer["status"] in ("completed", "compensated"):
                self.seen[id] = answer["status"]
        if answer and steer:
            self.steered[id] = steer
            if starter:
                order = {"id": id, "cancel": steer == "cancel"}
                self.request(id + "/steer", "POST", f"/v1/objects/box/{starter}/steer", order)
            else:
                self.request(id + "/steer", "POST", f"{path}/{steer}", {}, {})

    def any_work(self):
        id, dice = f"w{next(self.ids)}", random.random()
        size = random.choices([0, 2000, 31_000, 200_000, 900_000], [80, 10, 7, 2.5, 0.5])[0]
        if dice < 0.15:
            copies = random.choice([1, 3] if size > 2000 else [1, 5, 200])
            self.tell("send", id, "sent", to=random.choice(BOXES), copies=copies, pad=pad(size))
        elif dice < 0.3:
            self.tell("ask", id, f"asked paid:{id}", pad=pad(size))
        elif dice < 0.4:
            self.tell("remind", id, "set rang", at=int(time.time() * 1000) + random.randrange(5000))
        else:
            width = random.choices([1, 3, 40, 400], [45, 50, 4.5, 0.5])[0]
            body = job(
                id,
                width,
                resultSize=random.choices([0, 9000, 60_000], [90, 8, 2])[0] if width < 4 else 0,
                charges=random.choices([0, 1, 3, 30], [30, 60, 9.5, 0.5])[0],
                waits=random.random() < 0.15,
                fails=random.random() < 0.2,
                pad=pad(size),
            )
            steer = random.choices([None, "cancel", "signals/go"], [70, 15, 400 if body["waits"] else 10])[0]
            kind, starter = random.choice([("job", None), ("rush", None), ("job", random.choice(BOXES))])
            self.begin(body, kind, starter, steer)
        time.sleep(0.05)

    def scan(self):
        """Every saga whose start was acknowledged is listed once, resident or not."""
        due = {id for id, each in list(self.jobs.items()) if (each["kind"], each["starter"]) == ("job", None)}
        due &= set(list(self.acknowledged))
        listed, cursor = collections.Counter(), ""
        while cursor is not None:
            status, page = self.c.ask("GET", "/v1/sagas/job?limit=50" + (cursor and "&cursor=" + cursor), seconds=2)
            if status != 200 or page["unavailable"]:
                return
            listed.update(row["id"] for row in page["sagas"])
            cursor = page["next"]
        self.scans += 1
        self.wrong += [f"a scan listed {id} {listed[id]} times" for id in due | set(listed) if listed[id] != 1]
        time.sleep(1)

    def start(self, clients=16):
        def repeat(work):
            while self.going:
                work()

        self.going = True
        again, self.unanswered = self.unanswered, []
        self.threads = [threading.Thread(target=self.request, args=each, daemon=True) for each in again]
        for work in [self.any_work] * clients + [self.scan]:
            self.threads.append(threading.Thread(target=repeat, args=(work,), daemon=True))
        for thread in self.threads:
            thread.start()

    def stop(self):
        self.going = False
        for thread in self.threads:
            thread.join()

    def forget_since(self, moment):
        """A restore may lose what was answered after its backup began."""
        self.acknowledged = {name: at for name, at in self.acknowledged.items() if at < moment}
        self.seen = {id: status for id, status in self.seen.items() if id in self.acknowledged}

    def book(self):
        lines = {}
        for box in BOXES:
            after = ""
            while page := self.c.ask("POST", f"/v1/objects/box/{box}/read", {"after": after})[1]["lines"]:
                lines |= {line["name"]: line["words"] for line in page}
                if after == page[-1]["name"]:
                    break
                after = page[-1]["name"]
        return lines

    def unfinished(self):
        running = self.c.listing("running")
        for row in running:
            if row.get("step") == "go":
                self.c.ask("POST", f"/v1/sagas/{row['type']}/{row['id']}/signals/go", {})
        if running:
            return [f"{len(running)} sagas still run, such as {running[:2]}"]
        states, book = [self.c.state("box/" + box) for box in BOXES], self.book()
        sent, received, disordered = (sum(each[n] for each in states) for n in ("sent", "received", "disordered"))
        faults = [f"{id} has no callback" for id, words in book.items() if words in ("asked", "begun")]
        if sent != received or disordered:
            faults.append(f"of {sent} events, {received} came, {disordered} out of order")
        for id, words in self.lines.items():
            if (id in book or id in self.acknowledged) and book.get(id) != words:
                faults.append(f"{id} has {book.get(id)}, not {words}")
        return faults

    def judge_saga(self, id, book, restored):
        each = self.jobs[id]
        status, saga = self.c.ask("GET", f"/v1/sagas/{each['kind']}/{id}")
        holds = {book.get(f"{id}/{i}") for i in range(len(each["boxes"]))}
        if status != 200:
            if status != 404 or id in self.acknowledged or id in book or holds != {None}:
                yield f"{id} gets {status}, with {holds}"
            return
        done, reason = saga["status"] == "completed", saga.get("reason", "")
        if self.seen.get(id, saga["status"]) != saga["status"]:
            yield f"{id} was {self.seen[id]}, and is {saga}"
        if not holds <= ({"held"} if done else {None, "held undone"}):
            yield f"{id} is {saga}, with {holds}"
        if (book.get(id + "/end"), saga.get("result")) != (("finished", id + "/0") if done else (None, None)):
            yield f"{id} is {saga}, and its last step has {book.get(id + '/end')}"
        if each["starter"] and book.get(id) != "begun " + (id + "/0" if done else "refused"):
            yield f"{id} is {saga}, and its starter has {book.get(id)}"
        heard, told = book.get(id + "/steer"), id + "/steer" in self.acknowledged
        if each["starter"] and (told or heard) and heard not in ("asked taken", "asked refused"):
            yield f"the signal or cancel of {id} has {heard}"
        cancelled = self.steered.get(id) == "cancel"
        if done and (each["fails"] or cancelled and (heard == "asked taken" if each["starter"] else told)):
            yield f"{id} completed, though it failed or was cancelled"
        causes = {"meant to fail": each["fails"], "cancelled": cancelled, "not decided": each["kind"] == "rush"}
        if not done and not any(holds_good and cause in reason for cause, holds_good in causes.items()):
            yield f"{id} has no cause to be {saga}"
        for ref in (f"{id}/{i}" for i in range(each["charges"])):
            money = ("/charge", ref) in self.keys, ("/refund", "paid:" + ref) in self.keys
            if not restored and money not in ([(True, False)] if done else [(True, True), (False, False)]):
                yield f"{id} is {saga}, and (charged, refunded) is {money}"

    def judge_feed(self, cursors):
        numbers = collections.defaultdict(list)
        while cursors:
            status, page = self.c.ask("GET", f"/v1/changes/box?limit=1000&cursor={cursors.pop()}")
            if status != 200:
                return [f"the feed got {status} {page}"]
            for entry in page["entries"]:
                numbers[entry["object"]].append(entry["number"])
            cursors += [] if page["caughtUp"] and len(page["next"]) == 1 else page["next"]
        faults = []
        for box in BOXES:
            newest = [e["number"] for e in self.c.ask("GET", f"/v1/objects/box/{box}/journal")[1]["entries"]]
            whole = list(range(1, max(newest, default=0) + 1))
            if numbers[box] != whole or newest != whole[::-1][: len(newest)]:
                faults.append(f"{box} has {len(numbers[box])} entries in the feed, and its journal {newest[:5]}")
        return faults

    def feed(self):
        return self.c.ask("GET", "/v1/changes/box")[1]["next"]

    def audit(self, restored=False, feed=None, seconds=70):
        self.wrong += [f"n{i + 1} exited with {p.poll()}" for i, p in self.c.procs.items() if p.poll() is not None]
        if not self.c.wait_healthy(45):
            verdict(False, f"the nodes are not steady: {self.wrong[:5]} {errors(self.c)[:5]}")
        if not until(lambda: not self.unfinished(), seconds, 1):
            self.wrong += self.unfinished()
        book = self.book()
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            for faults in pool.map(lambda id: list(self.judge_saga(id, book, restored)), self.jobs):
                self.wrong += faults
        self.wrong += [f"{call} was made under {keys}" for call, keys in list(self.keys.items()) if len(keys) > 1]
        self.wrong += [f"stalled: {row}" for row in self.c.listing("stalled") if not row["key"].startswith("hung")]
        self.wrong += self.judge_feed(feed) if feed else []
        print(*errors(self.c)[:5], sep="\n")
        shards = len(self.c.ask("GET", "/v1/routes")[1]["shards"])
        verdict(
            not self.wrong,
            f"{len(self.jobs)} sagas, {len(self.keys)} calls, {len(book)} effects and {self.scans} scans"
            f" on {shards} shards: {len(self.wrong)} faults {self.wrong[:8]}",
        )
