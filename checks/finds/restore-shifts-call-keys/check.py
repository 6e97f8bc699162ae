"""After a backup, two customers buy twice each: one by sagas, one by keyed calls. The cluster is lost and restored, and the clients
repeat all four purchases with the same ids and bodies, but each customer's second arrives first. No card may be charged twice.
CONTROL=1: the repeats arrive in the first order."""
import json
from harness import BASE, CONTROL, Cluster, TMP, javac, need, serve, skald, until, verdict
import collections

keys = collections.defaultdict(set)


def answer(path, key, body):
    if path == "/charge":
        keys[body["ref"]].add(key)
    return 200, "ch-" + key


serve(answer)
c = Cluster("Shop", javac("Shop.java"), options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
rc, said = skald("backup", "--dir", c.dir, "--to", TMP + "/backups")
need(rc == 0, said)


def buy(order):
    for done, n in enumerate(order, 1):
        got = c.saga(f"order/saga-{n}", {"customer": "ada", "cents": 100 * n}, wait=20)
        need(got.get("status") == "completed", f"saga-{n}: {got}")
        need(
            c.call("customer/bob/buy", {"ref": f"call-{n}", "cents": 100 * n}, f"key-{n}")[0] == 200, f"call-{n} failed"
        )
        need(until(lambda: c.state("customer/bob")["paid"] == done, 20), f"call-{n} was not paid")


buy([1, 2])
for i in range(3):
    c.kill(i)

rc, said = skald("restore", "--from", TMP + "/backups", "--dir", TMP + "/restored", "--port", BASE)
need(rc == 0, said)
c.dir = TMP + "/restored"
c.file = json.load(open(c.dir + "/cluster.json"))
c.start_all()
rc, said = skald("release-calls", "--same-course", "--dir", c.dir)
need(rc == 0, said)
buy([1, 2] if CONTROL else [2, 1])
for ref in sorted(keys):
    print(ref, *sorted(keys[ref]))
twice = sorted(ref for ref in keys if len(keys[ref]) > 1)
verdict(
    not twice,
    f"{len(twice)} of {len(keys)} purchases, repeated with the same id and body seconds after the backup, were charged under two keys {twice}",
)
