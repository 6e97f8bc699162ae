"""A cluster of 0.6.0 runs the mixed work, webhooks, chains of calls under changing tokens, late schedules, put-off deletions and a
Kafka sink's keys. Two nodes roll to this build while the bank is down. Then come a split, kills, a lost store and a backup. The
nodes go back, and all of them forward. It fails if any effect is lost or repeated, or if anything is left stalled."""

import itertools
import os
import random
import shutil
import signal
import threading
import time
import hooks
import works
from harness import BASE, CHECKOUT, HERE, JDK, Cluster, need, out, until, verdict
from operating import QUICK_JVM, await_format, data, describe, release, run
from restoring import back_up, compiled_for

METERS = [f"meter/m{i}" for i in range(6)]


class Mall(works.Works):
    def __init__(self, c):
        super().__init__(c)
        self.sales, self.renewed, self.numbers = {}, {}, itertools.count()

    def pay(self, id):
        status = hooks.pay(self.c, id, self.sales[id], seconds=120)
        self.wrong += [] if status == 200 else [f"the payment of {id} got {status}"]

    def sink(self, id):
        key = f"kafka:sales:0:{id[1:]}:1:credit:{'ab' * 8}::call"
        status, answer = self.c.call(f"purse/{id}-sunk/credit", {}, key, seconds=120)
        self.wrong += [] if status == 200 else [f"the record of {id} got {status} {answer}"]

    def sell(self, meter):
        while self.going:
            number = next(self.numbers)
            id = f"s{number}"
            self.sales[id] = time.time()
            self.c.ask("PUT", "/v1/sagas/sale/" + id, id, seconds=120)
            if number % 3 == 0:
                self.c.ask("POST", f"/v1/sagas/sale/{id}/cancel", {}, seconds=120)
            time.sleep(random.random() * 0.6)
            if self.c.call(meter + "/renew", {"number": number}, seconds=120)[0] == 200:
                self.renewed[meter] = number
            self.pay(id)
            self.sink(id)

    def start(self, clients=3):
        super().start(clients)
        for meter in METERS:
            self.c.call(meter + "/open", {}, "open")
            self.threads.append(threading.Thread(target=self.sell, args=(meter,), daemon=True))
            self.threads[-1].start()

    def credits(self, purse):
        return self.c.state("purse/" + purse)["credits"]

    def judge_sale(self, id):
        status = self.c.saga("sale/" + id).get("status")
        done = status == "completed"
        money = ("/charge", id) in self.keys, ("/refund", "paid:" + id) in self.keys
        closed = self.credits(id + "-closed-1"), self.credits(id + "-closed-0")
        found = status, money, closed, self.credits(id), self.credits(id + "-sunk")
        if done:
            right = found[1:] == ((True, False), (1, 0), 0, 1)
        else:
            right = (
                status == "compensated" and money[0] == money[1] and closed in ((0, 0), (0, 1)) and found[3:] == (1, 1)
            )
        return [] if right else [f"{id} has (status, money, closings, credit, records) {found}"]

    def audit_all(self):
        for id in self.sales:
            self.pay(id)
            self.sink(id)
        open_sales = list(self.sales)

        def all_right():
            open_sales[:] = filter(self.judge_sale, open_sales)
            return not open_sales

        until(all_right, 90, 1)
        self.wrong += [fault for id in open_sales for fault in self.judge_sale(id)]
        for meter in METERS:
            state = self.c.state(meter)
            if state["skips"] or not state["ticks"] or state["rung"] != self.renewed[meter]:
                self.wrong.append(f"{meter} is {state}, and was last renewed as {self.renewed[meter]}")
        print(len(self.sales), "sales")
        self.audit()


def compiled(checkout):
    """Mall needs the classes of Works, so those are compiled first."""
    classes = compiled_for(checkout, "../Works.java", 1)
    with open(classes + "/Mall.java", "w") as source:
        source.writelines(open(HERE + "/Mall.java"))
    libraries = out(checkout + "/bin/build") + "/*:" + classes
    out(JDK + "/bin/javac", "-proc:none", "-cp", libraries, "-d", classes, source.name)
    return classes


def replace(node, classes=None, how=signal.SIGTERM, meanwhile=lambda: None):
    need(c.ask("GET", "/v1/admin/builds")[1]["format"] == 6, "the format changed while a node ran the old release")
    load.bank_is_down = True
    time.sleep(1)
    c.kill(node, how)
    meanwhile()
    c.start(node, classes)
    if not c.wait_healthy(180):
        verdict(False, f"the cluster is not steady after n{node + 1} was replaced: {describe(c)}")
    load.bank_is_down = False
    time.sleep(2)


old = os.environ.get("OLD") or release("0.6.0")
old_classes, new_classes = compiled(old), compiled(CHECKOUT)
c = Cluster("Mall", old_classes, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM, checkout=old)
await_format(c, 6)
load = Mall(c)
load.start()
time.sleep(3)
for node in (0, 1):
    replace(node, new_classes)
works.split_any(c)
replace(2, how=signal.SIGKILL, meanwhile=lambda: shutil.rmtree(data(c, 2) + "/stores"))
replace(0, new_classes, signal.SIGKILL, lambda: shutil.rmtree(data(c, 0) + "/stores"))
back_up(c)
for node in (1, 0):
    replace(node, how=signal.SIGKILL)
print(run(c, "upgrade", "--classpath", new_classes))
for node in (2, 1, 0):
    replace(node)
await_format(c, 7)
works.split_any(c)
time.sleep(3)
load.stop()
load.audit_all()
