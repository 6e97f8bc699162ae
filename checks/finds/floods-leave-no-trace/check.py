"""Floods a cluster with batches, with and without keys, and with one customer's sagas, while a node is paused and a shard
splits. It fails if a request that got 429 had an effect, if a batch's calls to one object ran out of order, if a repeat of
accepted work ran again, or if requests are still refused once the flood is over. It prints how quiet users fared."""
import collections
import itertools
import random
import threading
import time
from harness import Cluster, javac, need, until, verdict
from operating import QUICK_JVM, errors
from works import pause, split_any

c = Cluster("Tally", javac("Tally.java"), jvm=QUICK_JVM)
counts, in_doubt, starts, wrong = collections.Counter(), set(), {}, []
statuses, ids, going = collections.defaultdict(collections.Counter), itertools.count(), True


def anywhere(method, path, body, headers=None):
    return c.once(random.randrange(3), method, path, body, headers, timeout=30)


def entry(name, number, keyed):
    call = {"type": "counter", "key": name, "handler": "add", "body": {"number": number}}
    return call | ({"idempotencyKey": f"{name}/{number}"} if keyed else {})


def batches(keyed):
    """A keyed batch begins by repeating what was accepted. An unknown outcome ends the use of its counters."""
    names = [f"p{next(ids)}:x" for _ in range(40)]
    while going and not in_doubt.intersection(names):
        calls = [entry(name, counts[name] + i, keyed) for i in range(-keyed, 8) for name in names]
        calls = [call for call in calls if call["body"]["number"] >= 0]
        status, answers = anywhere("POST", "/v1/batch", calls)
        statuses["batches"][status] += 1
        refused = set()
        for call, answer in zip(calls, answers if status == 200 else [{"status": status}] * len(calls), strict=True):
            name, number = call["key"], call["body"]["number"]
            statuses["calls"][answer["status"]] += 1
            if answer["status"] == 429:
                refused.add(name)
            elif answer["status"] != 200:
                in_doubt.add(name)
            elif name in refused:
                wrong.append(f"call {number} of {name} ran behind one that was refused")
            else:
                counts[name] = max(counts[name], number + 1)
        time.sleep(0.1)


def order(customer, width):
    id = f"o{next(ids)}"
    body = {"customer": customer, "counters": [f"s{random.randrange(5000)}" for _ in range(width)]}
    starts[id] = anywhere("PUT", "/v1/sagas/order/" + id, body)[0]
    statuses["starts of the flood" if customer == "flood" else "quiet starts"][starts[id]] += 1
    time.sleep(0.1)


def quiet():
    name = f"q{next(ids)}"
    order(name, 1)
    statuses["quiet calls"][anywhere("POST", f"/v1/objects/counter/{name}/add", {"number": 0})[0]] += 1


def repeat(work, *args):
    while going:
        work(*args)


jobs = [(batches, True), (batches, False), (order, "flood", 100)] * 20 + [(quiet,)] * 2
threads = [threading.Thread(target=repeat, args=job, daemon=True) for job in jobs]
for thread in threads:
    thread.start()
time.sleep(20)
print("before any fault:", {kind: dict(each) for kind, each in statuses.items()}, flush=True)
for node in range(3):
    pause(c, node, 2.5)
    time.sleep(3)
    split_any(c)
    time.sleep(3)
going = False
for thread in threads:
    thread.join()
print("in all:", {kind: dict(each) for kind, each in statuses.items()}, flush=True)
need(statuses["calls"][429], "nothing was refused")
if not until(lambda: not c.listing("running"), 60, 1):
    wrong.append("accepted sagas did not end")
for name, count in counts.items():
    state = c.state("counter/" + name)
    if state["disordered"] or state["count"] < count or state["count"] > count and name not in in_doubt:
        wrong.append(f"{name} is {state}, after {count} accepted calls")
for id, status in starts.items():
    found = c.ask("GET", "/v1/sagas/order/" + id)[0]
    if found != {200: 200, 202: 200, 429: 404}.get(status, found):
        wrong.append(f"the start of {id} got {status}, and its status gets {found}")
wrong += errors(c)
verdict(not wrong, f"{len(counts)} counters and {len(starts)} starts: {len(wrong)} faults {wrong[:8]}")
