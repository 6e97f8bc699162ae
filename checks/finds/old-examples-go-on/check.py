"""The bank of an earlier release (FROM, 0.3.0 unless set), or its box office if EXAMPLE=tickets, runs on that release. It is backed up and
killed with sagas waiting, and with calls and undos in doubt. Its sources get the one upgrade step that they need, a lifetime for their service's keys,
and the cluster is upgraded, or restored if STORY=restore.
Fails unless every saga ends rightly, collections and schedules are whole, and nothing is sent under a second key."""

import collections
import glob
import json
import os
import pathlib
import re
import tempfile
import threading

from harness import BASE, CHECKOUT, JDK, TMP, Cluster, need, out, serve, until, verdict
from operating import QUICK_JVM, errors, kill_all, release, run
from restoring import back_up, lose_and_restore, record, stalled_calls

OLD = release(os.environ.get("FROM", "0.3.0"))
EXAMPLE = os.environ.get("EXAMPLE", "bank")
NUMBERS = range(1, 13)
keys, lock, losing = collections.defaultdict(set), threading.Lock(), threading.Event()


def provide(path, key, body):
    with lock:
        keys[path, json.dumps(body, sort_keys=True)].add(key)
    if losing.is_set():
        return 500, {}
    if path == "/intents":
        return 200, {"id": body["sale"], "challengeUrl": "page-of-" + body["sale"]}
    if path.startswith("/intents/"):
        return 200, {"id": path.split("/")[2]}
    return 200, "for-" + body.get("owner", body.get("iban"))


def with_key_lifetime(source):
    copy = pathlib.Path(tempfile.mkdtemp(dir=TMP), source.name)
    declared = r"\g<0>.withKeyLifetime(java.time.Duration.ofHours(3))"
    copy.write_text(re.sub(r"Service\.of\(.*?\)\)", declared, source.read_text()))
    return str(copy)


def compiled(checkout):
    classes = tempfile.mkdtemp(dir=TMP)
    sources = glob.glob(f"{OLD}/examples/{EXAMPLE}/src/main/**/*.java", recursive=True)
    if checkout == CHECKOUT:
        sources = [with_key_lifetime(pathlib.Path(source)) for source in sources]
    out(JDK + "/bin/javac", "-proc:none", "-cp", out(checkout + "/bin/build") + "/*", "-d", classes, *sources)
    return classes


class Bank:
    """Odd wires are approved before the stop, and even ones after it."""

    main, setting, requests_before, requests_after = "dev.skald.bank.Bank", "clearing", 19, 25

    def begin(self):
        for n in NUMBERS:
            c.call(f"account/a{n}/open", {"owner": f"owner{n}"})
            c.call(f"account/a{n}/deposit", {"amount": 100}, "first")
            order = {"name": "rent", "to": "a1", "amount": n, "day": n, "zone": "Europe/Oslo"}
            c.call(f"account/a{n}/setOrder", {"order": order})
            c.saga(f"wire/w{n}", {"from": f"a{n}", "iban": f"iban{n}", "amount": n})
        until(lambda: all(c.state(f"account/a{n}")["number"] for n in NUMBERS), 20)
        self.orders = self.standing_orders()
        need(all(status == 200 and orders for status, orders in self.orders), f"no orders: {self.orders}")
        losing.set()
        c.call("account/late/open", {"owner": "late"})
        self.signal(NUMBERS[::2])

    def signal(self, numbers):
        for n in numbers:
            c.ask("POST", f"/v1/sagas/wire/w{n}/signals/approval", {"granted": True})

    def standing_orders(self):
        return [c.call(f"account/a{n}/orders", {"after": ""}) for n in NUMBERS]

    def pairs(self):
        yield self.standing_orders(), self.orders
        yield c.state("account/late")["number"], "for-late"
        for n in NUMBERS:
            yield c.call(f"account/a{n}/deposit", {"amount": 100}, "first")[0], 200
            yield c.saga(f"wire/w{n}").get("result"), f"for-iban{n}"
            yield c.state(f"account/a{n}"), dict(owner=f"owner{n}", number=f"for-owner{n}", balance=100 - n, underWay=0)
            yield len(c.ask("GET", f"/v1/objects/account/a{n}/schedules")[1]["schedules"]), 1


class BoxOffice:
    """At the stop, three sales are being captured, three cancelled and three authorized. Three wait for their signal."""

    main, setting, requests_before, requests_after = "dev.skald.tickets.BoxOffice", "provider", 18, 24
    cancelled = NUMBERS[3:6]

    def begin(self):
        c.call("show/s/open", {"seats": 20, "priceCents": 100})
        self.sell(NUMBERS[:9])
        until(lambda: all(c.saga(f"sale/s{n}").get("awaiting") for n in NUMBERS[:9]), 20)
        losing.set()
        self.signal(NUMBERS[:3])
        for n in self.cancelled:
            c.ask("POST", f"/v1/sagas/sale/s{n}/cancel")
        self.sell(NUMBERS[9:])

    def sell(self, numbers):
        for n in numbers:
            c.saga(f"sale/s{n}", {"show": "s", "seat": n, "customer": "ann", "card": "ok"})

    def signal(self, numbers):
        for n in numbers:
            c.ask("POST", f"/v1/sagas/sale/s{n}/signals/challenged", {})

    def pairs(self):
        yield c.state("customer/ann"), {"tickets": 9, "spentCents": 900}
        yield c.state("show/s")["taken"], 9
        for n in NUMBERS:
            yield c.saga(f"sale/s{n}")["status"], "compensated" if n in self.cancelled else "completed"
            yield c.call("show/s/holder", {"seat": n})[1], None if n in self.cancelled else f"s{n}"


def differences():
    return [f"{got}, not {wanted}" for got, wanted in example.pairs() if got != wanted]


def resolve_new_calls():
    """The old cluster made no call after its backup."""
    for row in stalled_calls(c) if backup else []:
        if "after the backup under another key" in row["reason"]:
            record(c, row, {"applied": False, "repeat": True})


serve(provide)
example = Bank() if EXAMPLE == "bank" else BoxOffice()
upgraded = compiled(CHECKOUT)
options = ["--app", f"{example.setting}=http://127.0.0.1:{BASE}"]
c = Cluster(example.main, compiled(OLD), options=options, jvm=QUICK_JVM, checkout=OLD)
example.begin()
need(until(lambda: len(keys) == example.requests_before, 30), f"the provider got {list(keys)}")
backup = os.environ.get("STORY") == "restore" and back_up(c, checkout=OLD)
kill_all(c)
losing.clear()
if backup:
    print(lose_and_restore(c, backup, "--classpath", upgraded))
    print(run(c, "release-calls", "--same-course", "--despite-changes"))
else:
    print(run(c, "upgrade", "--classpath", upgraded))
    c.start_all()
example.signal(NUMBERS)
until(lambda: resolve_new_calls() or not differences(), 45, 1)
wrong = differences() + errors(c) + [f"{request} has two keys" for request in keys if len(keys[request]) > 1]
print(run(c, "stalled"))
verdict(not wrong and len(keys) == example.requests_after, f"{len(keys)} requests, {len(wrong)} faults {wrong[:5]}")
