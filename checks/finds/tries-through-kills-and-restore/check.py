"""Bills with rounds, fallbacks and a wait's condition are started before and after `skald route`, and backed up between rounds.
They finish while a node is dead, and again after a restore. Each try must have one key throughout, and the route must hold.
One that the backup lacks may have had either plan, so its call must wait. BILLS sets how many there are."""
import collections
import os
import time
from harness import BASE, Cluster, javac, serve, until, verdict
from restoring import back_up, lose_and_restore, operate, stalled_calls
from shoppers import each

BILLS = int(os.environ.get("BILLS", 200))
keys, wrong = collections.defaultdict(set), []


def provider(path, key, body):
    keys[path, body["ref"], body["card"]].add(key)
    return (402 if body["card"] in ("poor", "closed") else 200), {}


def start(name):
    return c.saga(f"bill/{name}", {"card": "poor"})


def finish(name):
    got = [c.ask("POST", f"/v1/sagas/bill/{name}/signals/confirmed", {"good": good})[0] for good in (False, True)]
    until(lambda: start(name)["status"] != "running", 90, 0.5)
    got += [start(name).get("result")] + [len(keys["/charge", name, card]) for card in ("poor", "spare", "closed")]
    if got != [409, 200, f"{plans[name]} spare", 2, 1, 1]:
        wrong.append((name, got))


def finish_all(when):
    began = time.time()
    each(finish, plans)
    print(f"{when}: {len(plans)} bills ended within {time.time() - began:.1f} s")
    if c.state("cases/all") != {"open": len(plans)}:
        wrong.append((when, c.state("cases/all")))


serve(provider)
c = Cluster("Billing", javac("Billing.java"), options=["--app", f"pay=http://127.0.0.1:{BASE}"])
plans = {"early": 2} | {f"b{i}": 1 for i in range(BILLS)}
start("early")
began = time.time()
print(operate(c, "route", "bill", "--plan", 1), f"That took {time.time() - began:.1f} s.")
each(start, plans)
print(operate(c, "saga", "bill/b0"))
backup = back_up(c)
c.kill(0)
plans["late"] = 1
start("late")
finish_all("with a node dead")
print(operate(c, "saga", "bill/b0"))

lose_and_restore(c, backup)
operate(c, "release-calls", "--same-course")
del plans["late"]
finish_all("after the restore")
start("late")
if not until(lambda: stalled_calls(c, "late"), 20) or len(keys["/charge", "late", "poor"]) != 2:
    wrong.append("the late bill's call does not wait")
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
