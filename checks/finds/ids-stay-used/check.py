"""Clients and handlers start sagas, and handlers make named calls, after malformed starts that used no id. The retention is 4 s, and
the provider remembers no key. After it, and after a crash, splits, a lost disk and a restore, every start, read, signal
and cancel of those ids must get 410, a handler's start or call must be refused even if its object was deleted, and nothing is charged."""
import os
import shutil
import time
from harness import BASE, Cluster, javac, need, until, verdict
from restoring import shards, split, Provider, back_up, lose_and_restore, operate

provider = Provider(lifetime=0)
options = ["--app", f"pay=http://127.0.0.1:{BASE}/", "--retention", "4s", "--set", "eraseWithin=4s"]
c = Cluster("Desk", javac("Desk.java"), options=options)
numbers, wrong = range(24), []


def work(expected):
    for n in numbers:
        need(c.call(f"clerk/{n}/leave", {})[0] == 200, "a clerk could not be deleted")
        need(c.call(f"clerk/{n}/work", {"id": f"inner-{n}"})[0] == 200, "a clerk did not work")
    return until(lambda: all(c.state(f"clerk/{n}") == expected for n in numbers), 20)


def try_again(after):
    for path in [f"/v1/sagas/order/{kind}-{n}" for n in numbers for kind in ("outer", "inner")]:
        got = [
            c.ask("PUT", path, {"cents": 1})[0],
            c.ask("PUT", path, {"cents": 2}, {"Prefer": "wait=1"})[0],
            c.ask("GET", path)[0],
            c.ask("POST", path + "/signals/any", {})[0],
            c.ask("POST", path + "/cancel", {})[0],
        ]
        if set(got) != {410}:
            wrong.append((after, path, got))
    if not work({"done": 0, "refused": 2}):
        wrong.append((after, "a handler's second use was not refused"))
    print(after, len(wrong), len(provider.ledger), flush=True)


for n in numbers:
    need(c.ask("PUT", f"/v1/sagas/order/outer-{n}", {"cents": "many"})[0] == 400, "a malformed start was taken")
for n in numbers:
    need(c.saga(f"order/outer-{n}", {"cents": 1}, wait=10).get("status") == "completed", "an order did not complete")
need(work({"done": 2, "refused": 0}), "the clerks' work was not done")
c.ask("POST", "/v1/admin/purge/order/inner-23")
time.sleep(6)
try_again("the retention")

for i in range(3):
    c.kill(i)
c.start_all()
try_again("a crash")

for shard in shards(c):
    split(c, shard)
try_again("splits")

need(c.wait_healthy(), "the cluster is not steady")
c.kill(0)
shutil.rmtree(c.file["nodes"][0]["dataDir"])
os.mkdir(c.file["nodes"][0]["dataDir"])
c.start(0)
need(c.wait_healthy(), "the lost disk was not rebuilt")
backup = back_up(c)
c.kill(1)
try_again("a lost disk")

lose_and_restore(c, backup, "--nodes", 4, "--memory", "768MiB", "--loops", 1)
try_again("a restore")
operate(c, "release-calls", "--same-course")
operate(c, "end-recovery")
try_again("its recovery")
verdict(not wrong and len(provider.ledger) == 3 * len(numbers), f"{len(provider.ledger)} charges; wrong: {wrong[:3]}")
