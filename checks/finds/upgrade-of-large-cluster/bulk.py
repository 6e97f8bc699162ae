"""Fills a cluster of Bulk.java through batches and the stream of sagas, and audits every saga, key and account."""
import collections
import json
import random
import socket
import struct
import time
from harness import BASE, need, serve, until
from shoppers import each

UNANSWERED = (0, 429, 503)


def chunks(things, size=500):
    return [things[i : i + size] for i in range(0, len(things), size)]


def field(text):
    return struct.pack(">H", len(text)) + text.encode()


def stream(c, orders, wait):
    """Starts sagas over one WebSocket. Gives each one's status and answer."""
    answers = {}
    records = b"".join(
        struct.pack(">IBI", n, 1, wait) + field("order") + field(order["id"]) + field(json.dumps(order))
        for n, order in enumerate(orders)
    )
    try:
        with socket.create_connection(("127.0.0.1", BASE + 10 * (random.choice(c.alive()) + 1)), 20) as s:
            s.sendall(
                "GET /v1/stream HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n"
                f"Authorization: Bearer {c.file['adminToken']}\r\n\r\n".encode()
            )
            wire = s.makefile("rb")
            while wire.readline().strip():
                pass
            length = struct.pack(">BH", 254, len(records)) if len(records) > 125 else bytes([128 + len(records)])
            s.sendall(b"\x82" + length + bytes(4) + records)
            while len(answers) < len(orders):
                kind, size = struct.unpack("BB", wire.read(2))
                if size > 125:
                    size = int.from_bytes(wire.read(2 if size == 126 else 8), "big")
                message, at = wire.read(size), 0
                while kind == 0x82 and at < size == len(message):
                    n, status, length = struct.unpack_from(">IHI", message, at)
                    at += 10 + length
                    answers[n] = status, json.loads(message[at - length : at])
    except (OSError, struct.error):
        pass
    return [answers.get(n, (0, None)) for n in range(len(orders))]


def batch(c, calls):
    status, answers = c.ask("POST", "/v1/batch", calls, seconds=1)
    return [(a["status"], a.get("body")) for a in answers] if status == 200 else [(status, answers)] * len(calls)


def persist(send, requests):
    """Sends the requests in chunks, and repeats each for up to a minute until it is answered."""

    def one(chunk):
        answers, end = [(0, None)] * len(chunk), time.time() + 60
        while todo := [n for n, answer in enumerate(answers) if answer[0] in UNANSWERED]:
            need(time.time() < end, f"{chunk[todo[0]]} still gets {answers[todo[0]]}")
            time.sleep(0.2 if answers[todo[0]][0] else 0.005)
            for n, answer in zip(todo, send([chunk[n] for n in todo]), strict=True):
                answers[n] = answer
        return answers

    return [answer for answers in each(one, chunks(requests, 400), 4) for answer in answers]


class Bulk:
    def __init__(self, c, count):
        self.c, self.count, self.accounts = c, count, count // 4
        self.keys, self.bank_loses_answers = collections.defaultdict(set), False
        self.ended = self.orders("e", count, lambda n: n % 100 < 2, False)
        self.waiting = self.orders("w", count // 5, lambda n: n % 100 < 2, True)
        self.doubtful = self.orders("d", count // 50, lambda n: True, True)
        self.deposits = [self.call("deposit", n, {"amount": n + 1, "note": "x"}) for n in range(count)]
        self.payments = [self.call("pay", n, {"ref": f"p{n}"}) for n in range(count // 100)]
        serve(self.bank)

    def bank(self, path, key, body):
        self.keys[path, body["ref"]].add(key)
        return (500, {}) if self.bank_loses_answers else (200, {"id": body["ref"]})

    def orders(self, prefix, count, pays, waits):
        return [
            {"id": f"{prefix}{n}", "account": f"a{n % self.accounts}", "amount": n + 1}
            | {"pays": pays(n), "waits": waits, "fails": n % 10 == 0}
            for n in range(count)
        ]

    def call(self, handler, n, body, type="account"):
        key, name = f"a{n % self.accounts}", f"{handler}{body.get('id', n)}"
        return {"type": type, "key": key, "handler": handler, "body": body, "idempotencyKey": name}

    def start(self, orders, wait=0):
        return persist(lambda chunk: stream(self.c, chunk, wait), orders)

    def send(self, calls):
        return persist(lambda chunk: batch(self.c, chunk), calls)

    def signal(self, orders):
        return self.send([self.call("open", n, {"id": order["id"]}, "gate") for n, order in enumerate(orders)])

    def fill(self):
        self.balances = self.send(self.deposits)
        answers = self.balances + self.start(self.ended, 5000) + self.start(self.waiting + self.doubtful)
        need(all(status in (200, 202) for status, _ in answers), f"the load got {max(answers, key=lambda a: a[0])}")

    def leave_in_doubt(self):
        at = int(time.time() * 1000) + 30_000
        self.reminders = [self.call("remind", n, {"name": f"r{n}", "at": at}) for n in range(self.count // 10)]
        self.send(self.reminders)
        self.bank_loses_answers, before = True, len(self.keys)
        self.send(self.payments)
        self.signal(self.doubtful)
        until(lambda: len(self.keys) - before >= len(self.payments + self.doubtful), 5)
        return len(self.keys) - before

    def scan(self, path, rows):
        cursor = ""
        while cursor is not None:
            page = self.c.ask("GET", f"{path}limit=1000" + (cursor and "&cursor=" + cursor))[1]
            if not page["unavailable"]:
                yield from page[rows]
                cursor = page["next"]

    def judge_repeats(self):
        """Every request again with its fields reversed, and every tenth with another amount."""
        orders = self.ended + self.waiting + self.doubtful
        for order, (status, saga) in zip(orders, self.start([dict(reversed(o.items())) for o in orders]), strict=True):
            final = "compensated" if order["fails"] else "completed"
            expected = {"e": final, "w": "running", "d": saga["status"]}[order["id"][0]]
            if status not in (200, 202) or saga["status"] != expected:
                yield f"a repeat of {order['id']} got {status} {saga}"
        again = self.send([call | {"body": dict(reversed(call["body"].items()))} for call in self.deposits])
        yield from (f"a deposit got {a}, then {b}" for a, b in zip(self.balances, again, strict=True) if a != b)
        others = self.start([order | {"amount": 0} for order in orders[::10]])
        others += self.send([call | {"body": {"amount": 0, "note": "x"}} for call in self.deposits[::10]])
        yield from (f"another body got {answer}" for answer in others if answer[0] != 409)

    def judge_sagas(self):
        sagas = {saga["id"]: saga for saga in self.scan("/v1/sagas/order?", "sagas")}
        calls = {("/charge", call["body"]["ref"]) for call in self.payments}
        for order in self.ended + self.waiting + self.doubtful:
            saga = sagas.get(order["id"], {})
            expected = ("compensated", None) if order["fails"] else ("completed", order["amount"])
            if (saga.get("status"), saga.get("result")) != expected:
                yield f"{order['id']} is {saga}"
            if order["pays"]:
                calls |= {(path, order["id"]) for path in ["/charge"] + ["/refund"] * order["fails"]}
        yield from (f"{call} is missing or has no cause" for call in calls ^ set(self.keys))
        yield from (f"{call} was made under {keys}" for call, keys in list(self.keys.items()) if len(keys) > 1)

    def judge_accounts(self):
        expected = collections.defaultdict(collections.Counter)
        for order in self.ended + self.waiting + self.doubtful:
            if not order["fails"]:
                expected[order["account"]].update(held=order["amount"], shipped=order["amount"])
        for name, calls in ("balance", self.deposits), ("heard", self.payments), ("rang", self.reminders):
            for call in calls:
                expected[call["key"]][name] += call["body"].get("amount", 1)
        states = {row["key"]: row.get("state") for row in self.scan("/v1/objects/account?state=true&", "objects")}
        return [
            f"{k} is {states.get(k)}, not {v}" for k, v in expected.items() if collections.Counter(states.get(k)) != v
        ]

    def idle(self):
        status, page = self.c.ask("GET", "/v1/admin/running?limit=1")
        return status == 200 and not page["sagas"] and not self.c.listing("running") and not self.c.listing("stalled")

    def audit(self, seconds):
        began = time.time()
        wrong = list(self.judge_repeats())
        print(f"repeats took {time.time() - began:.0f} s: {len(wrong)} faults {wrong[:3]}", flush=True)
        self.signal(self.waiting)
        until(self.idle, seconds, 1)
        print(f"the wait for stored work ended after {time.time() - began:.0f} s", flush=True)
        until(lambda: not self.judge_accounts(), 30, 1)
        return wrong + list(self.judge_sagas()) + self.judge_accounts()
