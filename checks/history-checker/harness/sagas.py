"""Checks each saga of app/lab/Flow.java against the lists, the service's log and what clients saw."""
from bisect import bisect_left
from collections import Counter, defaultdict

from history import answered, began, may_have_acted
from operating import FOUND

RANK = {"absent": 0, "running": 1, "compensating": 2, "completed": 3, "compensated": 3}
DEADLINE = {"flow": 10e6, "hasty": 60e3, "loose": 10e6, "gate": 10e6, "opt": 10e6}
WAIT = {"gate": 2e6, "opt": 300e3}
SLACK = 2_000


def stage(name):
    return 1 if name.startswith("many") else {"a": 0, "b": 0, "maybe": 2, "temp": 2, "charge": 2, "last": 3, "after": 4, "notify": 5}[name]


def timed_out_at(wait, final):
    """Whether a saga was undone at that wait, by its time-out or by the deadline."""
    return final.get("step") == wait and final.get("reason", "").startswith(("its signal", "it was not decided"))


def unused_signals(saga, saga_id, reached_wait):
    """For clients' and handlers' signals. `reached_wait` is None if the record does not show that."""
    signals = [op for op in saga.of("signal") if not op.get("hook")]
    for op in signals:
        listed = saga.h.listed_signals[saga_id, op["body"]["value"]]
        if not any(may_have_acted(attempt) for same in signals if same["body"] == op["body"] for attempt in same["tries"]):
            saga.check("7 a refused signal is not listed", not listed, op)
        elif answered(op, 200) and reached_wait is not None:
            saga.check("a kept signal is listed exactly if its saga never came to the wait", listed == (not reached_wait), op, listed)


def effects(h):
    """saga id -> "do" or "undo" -> step -> what happened, each with the time of its handler."""
    found = defaultdict(lambda: {"do": defaultdict(list), "undo": defaultdict(list)})
    for (kind, v), entries in h.entries.items():
        if kind in ("do", "undo", "t-do", "t-undo"):
            saga, step = v.split("/")
            for entry in entries:
                when = int(entry["info"].split("/")[1]) if step == "temp" else entry["mono"]
                found[saga][kind.removeprefix("t-")][step].append(entry | {"t": when})
    for call in h.calls:
        if "/" in call["op"] and call["effect"] not in (None, "declined"):
            saga, step = call["op"].split("/")
            found[saga]["undo" if step.endswith("-undo") else "do"][step.removesuffix("-undo")].append(call)
    return found


def check_all(h, check):
    asks, launches, found, endings = defaultdict(list), defaultdict(list), effects(h), Counter()
    for op in h.of("start", "inspect", "cancel", "signal"):
        asks[op["id"]].append(op)
    for op in h.of("write"):
        if op.get("path", "").endswith("/launch"):
            launches[op["body"]["spec"]["id"]].append(op)
        if op.get("path", "").endswith(("/launch", "/poke")) and op["body"]["then"]:
            for sent in h.effects_of(op):
                poked, body = h.find("poked", op["v"]), op["body"]
                if check("2 a handler's signal or cancel is answered once", [(e["key"], e["ref"]) for e in poked] == [(sent["key"], sent["nonce"])], sent, poked):
                    status = 200 if poked[0]["info"].startswith("done") else 404 if "there is no saga" in poked[0]["info"] else 409
                    if "spec" in body:
                        check("4 a handler's signal or cancel follows its start", status != 404, sent, poked)
                    asks[body.get("spec", body)["id"]].append({"f": body["then"], "body": body["verdict"], "tries": [
                        {"t0": sent["mono"], "t1": poked[0]["mono"], "status": status, "body": {"status": "unsaid"}}]})
    reads = defaultdict(list)
    for op in h.of("read"):
        for attempt in answered(op, 200):
            reads[op["key"]].append((attempt["t0"], attempt["body"].get("state", attempt["body"])["n"]))
    for key in reads:
        reads[key].sort()
    for saga_id, saga in h.sagas.items():
        final = h.final["sagas"][saga_id]
        endings[final["status"] + (": " + final["reason"][:24] if "reason" in final else "")] += 1
        Saga(h, check, saga, final, asks[saga_id], launches[saga_id], found[saga_id]).check_all(reads)
    check("2 money is conserved", sum(state["balance"] for state in h.final["states"].values()) == 0)
    check.facts["sagas"] = dict(endings)


class Saga:
    def __init__(self, h, check, saga, final, asks, launches, found):
        self.h, self.saga, self.final, self.asks, self.launches = h, saga, final, asks, launches
        self.done, self.undone, self.status, self.type = dict(found["do"]), dict(found["undo"]), final["status"], saga["type"]
        self.all = [effect for group in (self.done, self.undone) for each in group.values() for effect in each]
        self.check = lambda name, holds, *more: check(name, holds, saga["type"], saga["id"], final, *more)
        self.tags = {effect["info"] for effect in self.all if effect.get("k") in ("do", "undo")}
        self.spec = next((spec for spec in saga["specs"] if spec["tag"] in self.tags), None)

    def of(self, kind):
        return [op for op in self.asks if op["f"] == kind]

    def check_all(self, reads):
        self.starts()
        self.statuses(reads)
        if self.status != "absent" and self.check("2 every saga ends", self.status in ("completed", "compensated")):
            self.atomic()
            self.order()
            self.cancels_and_signals()
            unused_signals(self, self.saga["id"], self.reached_wait())
            self.cause()
            self.callbacks()

    def starts(self):
        accepted = {op["body"]["tag"] for op in self.of("start") if answered(op, 200, 202)}
        launched = [op for op in self.launches if self.h.effects_of(op)]
        if accepted or launched:
            self.check("1 acknowledged sagas are kept", self.status != "absent")
            self.check("3 an id starts one saga", len(accepted | self.tags) <= 1, sorted(accepted), sorted(self.tags))
        elif not any(may_have_acted(attempt) for op in self.of("start") for attempt in op["tries"]):
            self.check("7 a refused start has no effect", self.status == "absent")
        if self.status == "absent":
            self.check("2 all applied or all undone", not self.all, self.all)

    def statuses(self, reads):
        seen = [(a["t0"], a["t1"], a["body"]["status"] if a["status"] != 404 else "absent")
                for op in self.asks for a in answered(op, 200, 202, 404)]
        seen = [each for each in seen if each[2] != "unsaid"]
        bodies = [a for op in self.asks for a in answered(op, 200, 202)]
        for attempt in bodies:
            body = attempt["body"]
            if body.get("decided"):
                self.check("2 a saga that shows that it has decided completes", self.status == "completed" and all(
                    a["body"].get("decided") for a in bodies if a["t0"] > attempt["t1"] and a["body"]["status"] == "running"), attempt)
            if RANK.get(body["status"]) == 3:
                self.check("2 an ended saga always gives the same answer", body == self.final, attempt)
            if self.type == "opt" and body["status"] != "unsaid":
                shown = body.get("results", {}).get("a")
                self.check("2 a published result is true", shown is None and "awaiting" not in body or body["status"] == "running"
                           and [shown] == [effect["at"] for effect in self.done.get("a", [])], attempt, self.done.get("a"))
        for t0, t1, status in seen:
            possible = {"absent": True, "running": self.status != "absent", "compensating": self.status != "completed"}.get(status, status == self.status)
            self.check("2 a status never goes back", possible and all(RANK[s] <= RANK[status] for _, end, s in seen if end < t0), seen)
        if ends := [t1 for _, t1, status in seen if RANK[status] == 3]:
            for effect in self.all:
                later = reads.get(effect.get("key"), []) if effect.get("k") in ("do", "undo") else []
                later = later[bisect_left(later, (min(ends),)):][:3]
                self.check("2 an ended saga's effects are visible", effect["t"] <= min(ends) and all(n >= effect["at"] for _, n in later), effect, min(ends), later)

    def atomic(self):
        for step, each in [*self.done.items(), *self.undone.items()]:
            self.check("3 a step or undo takes effect at most once", len(each) == 1, each)
        if self.status == "compensated":
            self.check("2 all applied or all undone", self.done.keys() == self.undone.keys(), list(self.done), list(self.undone))
            self.check("2 nothing is undone after the point of no return", not {"after", "notify"} & self.done.keys())
            for step in self.done.keys() & self.undone.keys() - {"temp"}:
                do, undo = self.done[step][0], self.undone[step][0]
                self.check("2 an undo follows its step, with its result", do["t"] < undo["t"] and (
                    undo["receipt"] == do["effect"] if step == "charge" else (undo["key"], undo["ref"]) == (do["key"], do["at"])), do, undo)
            return
        if not self.check("2 all applied or all undone", self.spec and "a" in self.done):
            return
        spec, a = self.spec, self.done["a"][0]["at"]
        pieces = {name: spec[name] for name in ["a", "b", "last"] + ["maybe"] * (a % 2 == 0) + ["after"] * (self.type != "loose")}
        pieces |= {f"many{i}": piece for i, piece in enumerate(spec["many"])}
        expected = set(pieces) | {name for name in ("temp", "charge") if spec[name]} | ({"notify"} if self.type != "loose" else set())
        if self.check("2 all applied or all undone", self.done.keys() == expected and not self.undone, sorted(expected), list(self.done), list(self.undone)):
            self.check("2 steps get their targets, conditions and results", self.final.get("result") == a * 10
                       and all(self.done[name][0]["key"] == piece["key"] for name, piece in pieces.items())
                       and all(self.done[name][0]["ref"] == a for name in {"maybe", "last"} & expected if name != "last" or self.type not in ("gate", "opt")), self.done)

    def order(self):
        def ascending(group, sign):
            times = sorted((effect["t"], sign * stage(step)) for step, each in group.items() for effect in each)
            return all(x[1] <= y[1] for x, y in zip(times, times[1:]))
        self.check("2 stages run in order", ascending(self.done, 1), self.done)
        if self.undone and self.type != "loose":
            self.check("2 undos run in reverse order", ascending(self.undone, -1), self.undone)

    def cancels_and_signals(self):
        for op in self.of("cancel"):
            for attempt in answered(op, 200, 409):
                self.check("2 a cancel's answer is true", self.status == ("compensated" if attempt["status"] == 200 else "completed"), attempt)
        accepted = [op["body"] for op in self.of("signal") if answered(op, 200)]
        if accepted:
            self.check("2 one signal is taken, and its value used", len(accepted) == 1, accepted)
        if self.type == "gate" and "last" in self.done:
            possible = accepted or [op["body"] for op in self.of("signal") if any(map(may_have_acted, op["tries"]))]
            used = {"granted": True, "value": self.done["last"][0]["ref"]}
            refused = [op for op in self.of("signal") if op["body"] == used and not any(map(may_have_acted, op["tries"]))]
            if self.check("7 a refused signal has no effect", not refused, refused):
                self.check("2 one signal is taken, and its value used", used in possible, possible)
        if self.type == "opt" and "last" in self.done:
            possible = [body["value"] for body in accepted] or [-1] + [
                op["body"]["value"] for op in self.of("signal") if any(map(may_have_acted, op["tries"])) and not answered(op, 409)]
            self.check("2 one signal is taken, and its value used", self.done["last"][0]["ref"] in possible, self.done["last"], self.of("signal"))
        if accepted and timed_out_at("verdict", self.final):
            self.check("2 one signal is taken, and its value used", False, accepted)

    def reached_wait(self):
        step = self.final.get("step")
        if "last" in self.done or step in ("verdict", "granted", "last"):
            return True
        return False if step or not {"a", "b"} <= self.done.keys() else None

    def wait_began(self):
        return max(effect["t"] for step, each in self.done.items() if stage(step) < 3 for effect in each)

    def wait_ended(self):
        """At the earliest: when the signal that it can have used was sent, or else at its time-out."""
        signals = [op for op in self.of("signal") if answered(op, 200)]
        used = self.done["last"][0]["ref"] if "last" in self.done else signals[0]["body"]["value"] if signals else None
        ends = [attempt["t0"] for op in self.of("signal") if used in (None, op["body"]["value"]) for attempt in op["tries"] if may_have_acted(attempt)]
        if self.type == "opt" and used in (None, -1):
            ends.append(self.wait_began() + WAIT["opt"])
        return max(self.wait_began(), min(ends, default=0))

    def cause(self):
        """A saga is undone only for the reason that it gives, and no deadline is early."""
        if self.status != "compensated":
            return
        reason, specs = self.final.get("reason", ""), [self.spec] if self.spec else self.saga["specs"]
        decided = [effect["t"] for each in self.undone.values() for effect in each]
        decided += [a["t1"] for op in self.asks for a in answered(op, 200, 202) if a["body"]["status"].startswith("compensat")]
        if "cancelled" in reason:
            true = any(may_have_acted(attempt) for op in self.of("cancel") for attempt in op["tries"])
        elif "not granted" in reason:
            true = any(not op["body"]["granted"] and any(map(may_have_acted, op["tries"])) for op in self.of("signal"))
        elif "declined" in reason:
            true = any(call["effect"] == "declined" for call in self.h.calls_of[self.saga["id"] + "/charge"])
        elif reason == FOUND:
            true = self.saga["id"] + "/charge" in self.h.given_up
        elif "asked to" in reason:
            true = any(piece["mode"] in ("refuse", "throw") for s in specs for piece in [s["a"], s["b"], s["maybe"], s["last"], *s["many"]])
        elif "not decided within" in reason or "signal did not come" in reason:
            step, begin, span = self.final.get("step"), min(map(began, self.of("start") + self.launches)), DEADLINE[self.type]
            if "signal" in reason:
                begin, span = self.wait_began(), WAIT[self.type]
                self.check("2 a saga is undone only for cause", self.type == "gate")
            elif not self.check("2 no deadline passes during a wait", step != "verdict"):
                return
            elif self.type in WAIT and (step == "last" or "last" in self.done):
                begin = self.wait_ended()
            if decided:
                self.check("5 no deadline or time-out is early", self.h.passed(begin, min(decided)) >= span - SLACK, self.h.passed(begin, min(decided)) - span)
            return
        else:
            true = False
        self.check("2 a saga is undone only for cause", true)

    def callbacks(self):
        for op in self.launches:
            for launch in self.h.effects_of(op):
                ended = self.h.find("ended", op["v"])
                owner = op["v"] in self.tags
                outcome = f"done:{self.final.get('result')}" if owner and self.status == "completed" else "refused:"
                self.check("2 a saga's outcome reaches its starter once", len(ended) == 1 and ended[0]["info"].startswith(outcome)
                           and (ended[0]["key"], ended[0]["ref"]) == (launch["key"], launch["nonce"])
                           and (not owner or all(effect["t"] < ended[0]["mono"] for effect in self.all)), launch, ended)
