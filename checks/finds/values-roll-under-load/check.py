"""Rolls builds of Bank.java over three nodes while transfers run. BUILDS is their order: "1 2 1 2" rolls added fields out, back and out again,
"1 3" adds fields that the older build can't keep, and "1 4" migrates every stored type. It fails if a balance is wrong, a transfer is undone
that did not ask for it, an added field is lost, or a repeated start, with its fields reversed and its number quoted, is not recognised."""
import atexit
import collections
import os
import random
import time
from harness import Cluster, Offer, build, need, until, skald, verdict

BUILDS = (os.environ.get("BUILDS") or random.choice(["1 2 1 2", "1 3", "1 4"])).split()
ACCOUNTS = [f"a{i}" for i in range(30)]
classes = {number: build("Bank.java", number) for number in set(BUILDS)}
c = Cluster("Bank", classes[BUILDS[0]], start=False, options=["--shards", 6])
c.alive = lambda: [0, 1, 2]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
print("builds", BUILDS, flush=True)
started, wrong = {}, []


def in_cents(body):
    return {"from": body["from"], "to": body["to"], "cents": 100 * body["euros"], "fail": body["fail"]}


def transfer(i):
    payer, payee = random.sample(ACCOUNTS, 2)
    body = {"from": payer, "to": payee, "euros": 1 + i % 9, "fail": i % 5 == 0}
    for form in [body, in_cents(body)] * 20:  # A node takes only its own build's form.
        status, answer = c.ask("PUT", f"/v1/sagas/transfer/t{i}", form)
        if status != 400:
            break
    started[f"t{i}"] = body
    if status not in (200, 202):
        wrong.append(f"t{i} got {status} {answer}")


def marks():
    return {(name, e["id"], e["mark"]) for name in ACCOUNTS for e in c.state("account/" + name)["entries"] if e["mark"]}


load = Offer(15, transfer, 60)
time.sleep(5)
marked = set()
for number in BUILDS[1:]:
    began = time.time()
    rc, said = skald("upgrade", "--dir", c.dir, "--classpath", classes[number])
    need(rc == 0, "skald upgrade: " + said[-500:])
    print(f"build {number} took {time.time() - began:.0f} s", flush=True)
    time.sleep(3)
    if number == "2":
        marked |= marks()
load.stop()
need(until(lambda: not c.listing("running"), 45, 1), f"sagas did not end: {c.listing('stalled')[:3]}")
balances = collections.Counter()
for name, body in started.items():
    status = c.saga("transfer/" + name)
    if status["status"] == "completed":
        balances.update({body["from"]: -100 * body["euros"], body["to"]: 100 * body["euros"]})
    elif status.get("reason") != "asked to fail":
        wrong.append(f"{name} is {status}")
    form, amount = (in_cents(body), "cents") if BUILDS[-1] == "4" else (body, "euros")
    for change, want in ((0, 200), (100, 409)):
        repeat = {**dict(reversed(form.items())), amount: str(form[amount] + change)}
        got = c.ask("PUT", "/v1/sagas/transfer/" + name, repeat)
        if got[0] != want:
            wrong.append(f"{name} as {repeat} got {got}")
for name in ACCOUNTS:
    state = c.state("account/" + name)
    if state.get("cents", 100 * state.get("euros", 0)) != balances[name]:
        wrong.append(f"{name} should have {balances[name]} cents")
if marked and marked - marks():
    wrong.append(f"{len(marked - marks())} marks were lost")
print(*wrong[:10], sep="\n")
verdict(not wrong, f"{len(wrong)} faults in {len(started)} transfers")
