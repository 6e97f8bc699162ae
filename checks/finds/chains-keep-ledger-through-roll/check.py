"""Orders pay in six ways: with a spare card, by authorizing and capturing, after a login, in blocking code, by polling, and after a
look-up. Their undo is a chain too. The bank fails before and after it acts, while a cluster of 0.6.0 rolls to this build, and its
nodes are then killed and paused. Every order must end with no operator, and agree with the bank's ledger.
OLD may name a built checkout of 0.6.0."""

import collections
import os
import random
import signal
import tempfile
import threading
import time

from harness import BASE, CHECKOUT, HERE, JDK, TMP, Cluster, Offer, need, out, serve, until, verdict
from operating import QUICK_JVM, release, run

WAYS = ["spare", "capture", "token", "blocking", "poll", "look"]
lock, trouble = threading.Lock(), [0.2]
answers, charged_at, ledger, orders = {}, {}, collections.defaultdict(list), {}


def apply(path, key, order, what):
    if path == "/token":
        return 200, {}
    if path == "/find":
        if order not in charged_at:
            return 404, {}
        return 200, {"id": "ch-" + order, "status": "pending" if time.time() < charged_at[order] + 1 else "done"}
    if key not in answers:
        if what == "declined":
            answers[key] = 402, {}
        else:
            ledger[order].append(path if path != "/refund" or what == "ch-" + order else "refund of " + what)
            if path == "/charge":
                charged_at[order] = time.time()
            answers[key] = 200, {"id": "ch-" + order, "status": "pending"}
    return answers[key]


def answer(path, key, body):
    mood = random.random() / trouble[0]
    if mood < 0.3:
        return 500, {}
    with lock:
        given = apply(path, key, body["order"], body["what"])
    time.sleep(random.random() * (0.6 if mood < 1 else 0.05))
    return (500, {}) if mood < 0.6 else given


def compiled(checkout):
    folder = tempfile.mkdtemp(dir=TMP)
    with open(folder + "/Shop.java", "w") as source:
        source.writelines(open(HERE + "/Shop.java"))
    lib = out(checkout + "/bin/build")
    out(JDK + "/bin/javac", "-proc:none", "-cp", lib + "/*", "-d", folder + "/classes", source.name)
    return folder + "/classes"


def buy(number):
    order = {"way": WAYS[number % 6], "card": random.choice(["ok", "ok", "declined"]), "kept": random.random() < 0.7}
    orders[f"{order['way']}{number}"] = order
    return c.saga(f"order/{order['way']}{number}", order)


def agrees(name, saga):
    order, made = orders[name], ledger[name]
    paid = ["/authorize", "/charge"] if order["way"] == "capture" else ["/charge"]
    if saga.get("status") == "completed":
        return made == paid and saga["result"] == "ch-" + name
    return saga.get("status") == "compensated" and made in ([], paid + ["/refund", "/credit"])


serve(answer)
old, new = os.environ.get("OLD") or release("0.6.0"), compiled(CHECKOUT)
c = Cluster("Shop", compiled(old), checkout=old, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
need(until(lambda: c.ask("GET", "/v1/admin/builds")[1]["format"] == 6, 30), "the old cluster is not at format 6")
load = Offer(25, buy, 100)
time.sleep(5)
run(c, "upgrade", "--classpath", new)
for node in [0, 1, 2, 0, 1, 2]:
    c.kill(node)
    time.sleep(2)
    c.start(node)
    need(c.wait_healthy(), "a node did not come back")
    paused = c.procs[(node + 1) % 3]
    paused.send_signal(signal.SIGSTOP)
    time.sleep(random.choice([1, 3, 12]))
    paused.send_signal(signal.SIGCONT)
    need(c.wait_healthy(), "a node did not wake")
load.stop()
trouble[0] = 1e-9
until(lambda: not c.listing("running"), 90, 1)
sagas = {name: c.saga("order/" + name) for name in orders}
wrong = {name: (saga, ledger[name]) for name, saga in sagas.items() if not agrees(name, saga)}
completed = collections.Counter(orders[name]["way"] for name in orders if sagas[name].get("status") == "completed")
need(wrong or len(completed) == len(WAYS), f"only {completed} completed")
verdict(
    not wrong,
    f"{len(wrong)} of {len(orders)} orders are wrong or unfinished, {completed.total()} completed: {list(wrong.items())[:3]}",
)
