"""Sagas with time limits, rounds, fallbacks and a choosy wait run, some as children, against a bank that declines, is
slow, loses answers and refuses without looking at keys. Nodes are killed and paused, and shards split. With RESTORE=1 a
backup is restored instead. It fails if a step is charged twice, a round comes early, the wrong try is undone or given
as the result, or a signal that fails its condition is taken.
DISKS=1 first cuts nodes off, and gives them empty and old disks."""
import collections
import os
import random
import threading
import time
from harness import BASE, Cluster, Offer, javac, serve, until, verdict
from operating import QUICK_JVM, errors
from restoring import back_up, lose_and_restore, operate
from upsets import DISKS, Upsets
from works import pause, restart, split_any

RESTORE = bool(os.environ.get("RESTORE"))
tries, refunds, lock = collections.defaultdict(dict), collections.defaultdict(set), threading.Lock()
bills, acknowledged, cancels, wrong = {}, set(), {}, []


def bank(route, key, body):
    if route == "/refund":
        refunds[body["ref"]].add(key)
        return (500 if random.random() < 0.1 else 200), body
    if not RESTORE and random.random() < 0.1:
        return 403, {}
    with lock:
        earlier = tries[body["ref"]]
        if key not in earlier:
            if any(card == body["card"] and time.time() < at + 0.29 for card, at, _ in earlier.values()):
                wrong.append(f"a round of {body} came early")
            earlier[key] = body["card"], time.time(), random.random() < 0.4
    time.sleep(random.choices([0, 0.25, 1.5], [80, 17, 3])[0])
    return (500 if random.random() < 0.1 else 200 if earlier[key][2] else 402), {"ref": key}


def buy(number):
    id, kind = f"b{number}", random.choice(["bill", "parent"] + ([] if RESTORE else ["rush"]))
    bills[id] = kind, {trait: random.random() < 0.25 for trait in ("funded", "waits", "fails")}
    path = f"/v1/sagas/{kind}/{id}"
    if c.ask("PUT", path, bills[id][1], seconds=1)[0] in (200, 202):
        acknowledged.add(id)
    time.sleep(random.random())
    if bills[id][1]["waits"] and c.ask("POST", path + "/signals/review", {"good": False}, seconds=0)[0] == 200:
        wrong.append(f"{id} took a bad signal")
    if not RESTORE and random.random() < 0.15:
        cancels[id] = c.ask("POST", path + "/cancel", {}, seconds=1)[0]


def review_all():
    running = c.listing("running")
    for row in running:
        if row.get("step") == "review":
            c.ask("POST", f"/v1/sagas/{row['type']}/{row['id']}/signals/review", {"good": True})
    return running


def judge(id):
    kind, bill = bills[id]
    name = id + "~parent.bill" if kind == "parent" else id
    status, saga = c.ask("GET", f"/v1/sagas/{kind}/{id}")
    wallet, done = c.state("wallet/of-" + name), saga.get("status") == "completed"
    if status != 200 and id in acknowledged or done and (bill["fails"] or cancels.get(id) == 200):
        yield f"{id} is {saga}"
    causes = {"declined": True, "meant": bill["fails"], "cancelled": id in cancels, "time limit": kind == "rush"}
    if "reason" in saga and not any(holds and cause in saga["reason"] for cause, holds in causes.items()):
        yield f"{id} has no cause to be {saga}"
    for step, others in {"pay": wallet["debits"], "fee": 0, "payout": wallet["disputes"]}.items():
        applied = [key for key, (_, _, paid) in tries[f"{name}/{step}"].items() if paid]
        kept = [key for key in applied if key not in refunds]
        if len(applied) > 1 or len(kept) + others != done:
            yield f"{name} is {saga}; its {step} applied {applied} and kept {kept}, with {wallet}"
        elif done and step == "pay" and [saga["result"]] != (kept or ["wallet"]):
            yield f"{name} is {saga}, but paid with {kept}"


serve(bank)
options = ["--provider", f"http://127.0.0.1:{BASE}"]
c = Cluster("Dunning", javac("Dunning.java"), options=options, jvm=QUICK_JVM, start=not DISKS)
upsets = DISKS and Upsets(c)
load = Offer(50, buy)
if upsets:
    upsets.run()
for nodes in ([0], [0, 1, 2], [2]):
    time.sleep(4)
    split_any(c)
    if not RESTORE:
        restart(c, *nodes)
        c.wait_healthy(30)
        pause(c, random.randrange(3), 3)
backup = RESTORE and back_up(c)
time.sleep(3)
load.stop()
if backup:
    review_all()
    lose_and_restore(c, backup, "--memory", "768MiB", "--loops", 1)
    operate(c, "release-calls", "--same-course")
    for id, (kind, bill) in bills.items():
        c.saga(f"{kind}/{id}", bill)
if not until(lambda: not review_all(), 70, 1):
    wrong.append(f"{len(review_all())} sagas still run, such as {review_all()[:3]}")
wrong += [fault for id in bills for fault in judge(id)]
charges = {key for each in tries.values() for key, (_, _, paid) in each.items() if paid}
wrong += [f"{key} was refunded under {keys}" for key, keys in refunds.items() if len(keys) > 1 or key not in charges]
print(*errors(c)[:5], sep="\n")
verdict(not wrong, f"{len(acknowledged)} sagas and {len(charges)} charges: {len(wrong)} faults {wrong[:6]}")
