"""The clients, the operator and the auditor of Market.java."""
import collections
import os
import random
import shutil
import time
from harness import BASE, Offer, need, until, verdict
from restoring import Provider, stalled_calls


class Market:
    OPTIONS = ["--app", f"pay=http://127.0.0.1:{BASE}/"]

    def __init__(self, cluster):
        seed = int(os.environ.get("SEED") or random.randrange(10**6))
        print("seed", seed, flush=True)
        self.cluster, self.dice, self.purchases, self.offer = cluster, random.Random(seed), {}, None
        self.provider, self.resolved = Provider(), 0
        self.provider.before = self.provider.after = self.flaky

    def flaky(self, path, key, body):
        time.sleep(random.random() * 0.1)
        return (500, {}) if random.random() < 0.12 else None

    def send(self, name):
        order = self.purchases[name]
        if name.startswith("saga"):
            return self.cluster.ask("PUT", "/v1/sagas/order/" + name, order, seconds=20)[0]
        body = {"id": name, "named": len(name) % 2 == 0, "order": order}
        return self.cluster.call(f"account/{name}/buy", body, key=name, seconds=20)[0]

    def begin(self):
        def buy(number):
            if number >= 80:  # Or a slow machine would be given ever more to do.
                return
            name = f"{random.choice(['saga', 'call', 'calls'])}-{os.urandom(4).hex()}"
            self.purchases[name] = {"named": random.random() < 0.5, "fails": random.random() < 0.3}
            self.send(name)

        self.offer = self.offer or Offer(4, buy)

    def stop(self):
        if self.offer:
            self.offer.stop()
        self.offer = None

    def repeat_all(self):
        for name in self.dice.sample(sorted(self.purchases), len(self.purchases)):
            status = self.send(name)
            need(status in (200, 202), f"a repeat of {name} got {status}")

    def upset(self):
        c, node = self.cluster, self.dice.randrange(3)
        fault = self.dice.choice(["kill", "kill all", "wipe", "split", "split"])
        print(fault, flush=True)
        time.sleep(2)
        if fault == "split":
            shard = self.dice.choice(c.ask("GET", "/v1/routes")[1]["shards"])
            c.ask("POST", f"/v1/admin/shards/{shard['start']}-{shard['end']}/split")
            time.sleep(2)
        else:
            victims = range(3) if fault == "kill all" else [node]
            for i in victims:
                c.kill(i)
            if fault == "wipe":
                shutil.rmtree(c.file["nodes"][node]["dataDir"])
                os.mkdir(c.file["nodes"][node]["dataDir"])
            for i in victims:
                c.start(i)
        need(c.wait_healthy(), "the cluster did not recover from: " + fault)

    def look_up(self, row):
        """Resolves a call that a restore or a deploy has stalled, by what the ledger says of its purpose."""
        undo, ref = row["reason"].startswith("undo"), row.get("body", {}).get("ref", row["key"] + "/relay")
        keys = self.provider.keys(ref, "/refund" if undo else "/charge")
        if not keys and not undo and self.provider.keys(ref, "/note"):
            self.provider.apply("/charge", "by-hand-" + ref, {"ref": ref})
            keys = ["by-hand-" + ref]
        finding = {"applied": False, "repeat": True}
        if keys:
            finding = {"applied": True, "result": self.provider.answers[keys[0]][3]["id"]}
        path = f"/v1/admin/resolve/{row['type']}/{row['key']}/{row['call']}"
        self.resolved += self.cluster.ask("POST", path, finding, {"Idempotency-Key": os.urandom(9).hex()})[0] == 200

    def expected(self):
        """The effects that the ledger must have in the end."""
        for name, order in self.purchases.items():
            undoable = ["charge", "pair", "a", "b", "relay"]
            charges = undoable + ["held"] + (["let-go"] if order["fails"] else ["y", "z"])
            yield "/note", name + "/pair"
            yield from (("/charge", f"{name}/{x}") for x in charges + ["first", "thanks"] * name.startswith("call"))
            yield from (("/refund", f"{name}/{x}") for x in undoable if order["fails"])

    def missing(self):
        return set(self.expected()) - {row[:2] for row in list(self.provider.ledger)}

    def settle(self, seconds=70):
        def done():
            listed = stalled_calls(self.cluster)
            for row in listed:
                if "resolve it" in row["reason"] or "can't hand over" in row["reason"]:
                    self.look_up(row)
            return not (listed or self.missing() or self.cluster.listing("running"))

        self.stop()
        self.repeat_all()
        self.provider.before = self.provider.after = lambda *request: None
        settled = until(done, seconds, 0.3)
        self.provider.before = self.provider.after = self.flaky
        if not settled:
            print("unsettled:", self.cluster.listing("stalled")[:3], self.cluster.listing("running")[:3])

    def audit(self):
        ledger = self.provider.ledger
        counts = collections.Counter(row[:2] for row in ledger)
        faults = {
            "twice": [row for row in ledger if counts[row[:2]] > 1],
            "missing": sorted(self.missing()),
            "unwanted": sorted(set(counts) - set(self.expected())),
            "wrong status": [
                name
                for name, order in self.purchases.items()
                if self.cluster.saga("order/" + name).get("status")
                != ("compensated" if order["fails"] else "completed")
            ],
        }
        found = {what: (len(rows), rows[:4]) for what, rows in faults.items() if rows}
        summary = f"{len(self.purchases)} purchases, {len(ledger)} effects, {self.resolved} calls resolved"
        verdict(not found, f"{summary}; faults: {found or 'none'}")
