"""Checks each saga of app/lab/Job.java: its tries, its waits and its children."""
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from history import answered, began, may_have_acted
from operating import FOUND
from sagas import RANK, SLACK, timed_out_at, unused_signals
from shapes import SHAPES, WAIT, children

TOO_LATE = ("not decided within", "did not end within", "signal did not come")


@dataclass
class Tried:
    """One try. Its effects and undos are (time, result)."""
    name: str
    born: int
    effects: list = field(default_factory=list)
    undos: list = field(default_factory=list)
    calls: list = field(default_factory=list)
    before: list = field(default_factory=list)  # The calls of an action that hands over.
    refused: bool = False
    resolved: list = field(default_factory=list)  # When an operator sent findings that may have settled it.
    seen: str = ""

    def settled(self):
        """No saga can have known its outcome sooner. Only a service's times count, since a shard's stands still in a round of work."""
        return min([call["answered"] for call in self.calls if call["status"] != 500] + self.resolved, default=0)


def gather(h):
    """saga id -> its tries, in the order in which they were planned."""
    found = {}

    def tried(v):
        saga, name, born = v.split(" ")[:3]
        return found.setdefault((saga, int(born), name), Tried(name, int(born)))
    for (kind, v), entries in h.entries.items():
        if kind == "take":
            tried(v).effects += [(entry["mono"], f"{entry['key']}@{entry['at']}") for entry in entries]
            tried(v).seen = entries[0]["info"]
        elif kind == "untake":
            tried(v).undos += [(entry["mono"], entry["info"]) for entry in entries]
    for call in h.calls:
        if call["path"] == "/pay":
            tried(call["op"]).calls.append(call)
            tried(call["op"]).refused |= call["effect"] == "declined"
            tried(call["op"]).effects += [(call["t"], call["effect"])] * (call["effect"] not in (None, "declined"))
        elif call["path"] == "/unpay" and call["effect"]:
            tried(call["op"]).undos.append((call["t"], call["receipt"]))
        elif call["path"] == "/before":
            tried(call["op"]).before.append(call)
    for op in h.of("resolve"):
        if op["call"]["path"] == "/pay" and "repeat" not in op["body"] and any(map(may_have_acted, op["tries"])):
            tried(op["call"]["op"]).resolved.append(began(op))
            tried(op["call"]["op"]).refused |= not op["body"]["applied"]
    for op in h.of("feed"):
        for _, _, outcome, v in op["entries"]:
            if outcome == "refused" and v and v.count(" ") == 2:
                tried(v).refused = True
    by_saga = defaultdict(list)
    for key in sorted(found):
        by_saga[key[0]].append(found[key])
    return by_saga


def check_all(h, check):
    tries, asks, ended, endings = gather(h), defaultdict(list), defaultdict(list), Counter()
    for op in h.of("ask"):
        asks[op["id"]].append(op)
    for op in h.of("hook"):
        notes = h.effects_of(op)
        check("a webhook's fallback runs at most once, and never if refused", len(notes) <= any(map(may_have_acted, op["tries"])), op, notes)
        # It is then judged as any signal: turned down if its fallback ran, and otherwise taken if it got 200.
        asks[op["id"]].append({"what": "signal", "body": op["go"], "hook": True, "tries": [
            attempt | {"body": {"status": "unsaid"}} | ({"status": 409} if notes else {}) for attempt in op["tries"]]})
        endings["webhook " + ("fell back" if notes else "taken" if answered(op, 200) else "failed")] += 1
    for op in h.of("changes"):
        for entry in op["entries"] if op["type"] in SHAPES else []:
            ended[entry["id"]].append(entry)
    for op in h.of("tree"):
        root = Member(h, check, op["type"], op["id"], op["job"], tries, asks)
        root.check_root()
        for member in root.family():
            member.check_member()
            rows = [{name: row.get(name) for name in member.final} for row in ended[member.id]]
            member.check("the feed has each ended saga once", rows == [member.final] * (member.status != "absent"), rows)
            endings[f"{'root' if member is root else 'child'} {member.status}"] += 1
    if endings:
        check.facts["trees"] = dict(endings)


class Member:
    def __init__(self, h, check, kind, saga_id, job, tries, asks, parent=None):
        self.h, self.type, self.id, self.job, self.parent, self.root = h, kind, saga_id, job, parent, parent.root if parent else self
        self.shape, self.final, self.asks = SHAPES[kind], h.final["sagas"][saga_id], asks[saga_id]
        self.status, self.reason = self.final["status"], self.final.get("reason", "")
        self.check = lambda name, holds, *more: check(name, holds, kind, saga_id, self.final, *map(str, more))
        self.plan = {step: plan for stage in self.shape.stages for step, plan in stage.items()}
        self.tries = {step: [each for each in tries[saga_id] if each.name in {one.name for one in plan}] for step, plan in self.plan.items()}
        self.children = {step: [] for step in self.plan}
        for step, *child in children(kind, saga_id, job):
            self.children[step].append(Member(h, check, *child, tries, asks, self))

    def family(self):
        return [self] + [member for each in self.children.values() for child in each for member in child.family()]

    def below(self, steps, final=False):
        """The tries of these steps and their children: those that can be undone, or the final ones."""
        return [each for step in steps for each in self.tries[step] * ((step == "tell") == final)
                + [one for child in self.children[step] for one in child.below(child.plan, final)]]

    def applied(self, step):
        return next((each for each in self.tries[step] if each.effects), None)

    def result(self, step="seal"):
        return self.applied(step) and self.applied(step).effects[0][1]

    def mode(self, tried):
        return self.job["work"][tried.name].split(" ")[1]

    def of(self, what):
        return [op for op in self.asks if op["what"] == what]

    def check_root(self):
        if any(answered(op, 200, 202) for op in self.of("start")):
            self.check("1 acknowledged sagas are kept", self.status != "absent")
        elif not any(may_have_acted(attempt) for op in self.of("start") for attempt in op["tries"]):
            self.check("7 a refused start has no effect", self.status == "absent", self.of("start"))
        for attempt in (attempt for op in self.of("cancel") for attempt in answered(op, 200, 409)):
            self.check("2 a cancel's answer is true", self.status == ("compensated" if attempt["status"] == 200 else "completed"), attempt)

    def check_member(self):
        self.atomic()
        self.statuses()
        for step, plan in self.plan.items():
            self.in_turn(step, plan)
        if self.status in ("completed", "compensated"):
            self.order()
            self.signals()
            unused_signals(self, self.id, self.reached_wait())
            self.results()
        if self.status == "compensated":
            self.cause()
        if self.parent:
            self.closed_to_clients()

    def closed_to_clients(self):
        """Only a repeat of the start of a child that its parent has begun may get 2xx. statuses() judges that as any other sighting."""
        for op in self.of("cancel"):
            self.check("2 no client cancels a child", "cancelled" not in self.reason and all(a["body"]["status"].startswith("compensat") for a in answered(op, 200)), op)
            self.check("2 a cancel of a child gets 409", not answered(op, 200, 202), op)
        first = self.parent.applied("first")
        for op in self.of("forge"):
            self.check("2 no client starts a child", all(
                self.status != "absent" and first and first.effects[0][0] < a["t1"]
                and (a["body"].get("parent") == f"{self.parent.type}/{self.parent.id}" or a["body"]["status"] == self.status) for a in answered(op, 200, 202)), op)

    def atomic(self):
        possible = {"completed": ["completed"], "compensated": ["compensated", "absent"], "absent": ["absent"]}
        self.check("2 a tree ends as one", self.status in possible.get((self.parent or self).status, []), self.root.final)
        for step in (step for step, plan in self.plan.items() if plan):
            effects, undos = ([each for one in self.tries[step] for each in getattr(one, what)] for what in ("effects", "undos"))
            self.check("3 at most one of a step's tries takes effect, once", len(effects) <= 1, self.tries[step])
            if self.root.status == "completed":
                whole = effects and not undos
            else:
                whole = ([result for _, result in effects] == [result for _, result in undos] and effects <= undos
                         and not (self.tries[step] and (step == "tell" or self.status == "absent")))
            self.check("2 a tree is all applied or all undone", whole, step, self.tries[step])

    def in_turn(self, step, plan):
        tries, left = self.tries[step], list(plan)
        for before, tried in zip([None] + tries, tries):
            if before and left and left[0].soft and self.mode(before) == "hard":
                left = [each for each in left if each.name != left[0].name]
            if not self.check("2 tries run in the order written", left and left[0].name == tried.name, tries, self.job["work"]):
                return
            rest = left.pop(0).rest
            if before:
                self.check("2 a try follows only a settled refusal", before.refused and self.mode(before) != "throw" and before.settled() <= tried.born, tries)
                if rest and before.calls:
                    self.check("5 no round is early", self.h.passed(before.settled(), tried.born) >= rest - SLACK, tries)
            if any(call["effect"] for call in tried.before) or tried.calls and self.mode(tried) == "relay":
                first = min((call["began"] for call in tried.calls), default=0)
                self.check("2 a call is handed over once settled, and then finished",
                           tried.effects and any(call["status"] == 200 and call["answered"] <= first for call in tried.before), tried)

    def order(self):
        def ascending(groups, what):
            times = [sorted(t for each in group for t, _ in getattr(each, what)) for group in groups]
            return sum(times, []) == sorted(sum(times, []))
        stages = [self.below(stage) for stage in self.shape.stages]
        self.check("2 a tree's stages run in order", ascending(stages, "effects"))
        finals = [self.below(self.plan.keys() - {"tell"}, final=True), self.tries.get("tell", [])]
        self.check("2 final steps follow the decision, children's first", ascending([sum(stages, []), *finals], "effects"))
        if self.status == "compensated" and not self.shape.independent:
            self.check("2 a tree's undos run in reverse order", ascending(stages[::-1], "undos"))

    def statuses(self):
        def sightings(member):
            return [(a["t0"], a["t1"], a["body"]["status"] if a["status"] != 404 else "absent", a["body"])
                    for op in member.asks if "hook" not in op for a in answered(op, 200, 202, 404)]
        seen = sightings(self)
        for t0, _, status, body in seen:
            possible = {"absent": True, "running": self.status != "absent", "compensating": self.status == "compensated"}.get(status, status == self.status)
            self.check("2 a status never goes back", possible and all(RANK[s] <= RANK[status] for _, end, s, _ in seen if end < t0), seen)
            if RANK[status] == 3:
                self.check("2 an ended saga always gives the same answer", all(body.get(name, "") == self.final.get(name, "") for name in ("result", "reason")), body)
            if body.get("decided"):
                self.check("2 a saga that shows that it has decided completes", self.root.status == "completed", body)
        if end := min((t1 for _, t1, status, _ in seen if RANK[status] == 3), default=0):
            tries = self.below(self.plan) + self.below(self.plan, final=True)
            self.check("2 a parent ends last", all(t <= end for each in tries for t, _ in each.effects + each.undos)
                       and all(status == member.status for member in self.family() for t0, _, status, _ in sightings(member) if t0 > end), end)

    def used_signal(self):
        """Its value, 0 for none, or None if the record does not show."""
        if self.applied("seal"):
            return int(self.applied("seal").seen.split(" ")[-1])
        return next((op["body"]["value"] for op in self.of("signal") if answered(op, 200)), None)

    def reached_wait(self):
        if not self.job["waits"]:
            return False
        steps, blamed = list(self.plan), self.final.get("step")
        before, after = steps[:steps.index("go")], steps[steps.index("go"):]
        if not all(map(self.applied, before)) or any(one.name == blamed for step in before for one in self.plan[step]):
            return False
        return True if blamed or any(self.tries[step] for step in after) else None

    def signals(self):
        if not self.job["waits"]:
            return
        for op in self.of("signal"):
            if not op["body"]["right"]:
                self.check("2 a signal that does not match is passed over", not answered(op, 200) and op["body"]["value"] != self.used_signal(), op)
        accepted = [op["body"]["value"] for op in self.of("signal") if answered(op, 200)]
        possible = accepted or [None] + [0] * (self.type != "leaf") + [
            op["body"]["value"] for op in self.of("signal") if any(map(may_have_acted, op["tries"])) and not answered(op, 409)]
        self.check("2 one signal is taken, and its value used", len(accepted) <= 1 and self.used_signal() in possible
                   and not (accepted and timed_out_at("go", self.final)), self.of("signal"))

    def results(self):
        if seal := self.applied("seal"):
            if "pay" in self.plan:
                expected, got = [self.result("pay"), str(bool(self.applied("pay")) and self.applied("pay").name != "pay").lower()], seal.seen.split()[:-1]
            else:
                expected, got = [child.result() for each in self.children.values() for child in each], seal.seen.split()
            self.check("2 results are those of the applied try, and of children in order",
                       got == expected and (self.status != "completed" or self.final.get("result") == self.result()), got[:9], expected[:9])

    def cause(self):
        step = self.final.get("step")
        step = next((own for own, plan in self.plan.items() if any(one.name == step for one in plan)), step)
        tries = self.tries.get(step, [])
        if named := re.match(r"(leaf|limb)/(\S+): (.*)", self.reason):
            true = any((child.type, child.id, child.reason) == named.groups() for child in self.children.get(step, []))
        elif self.reason == "its parent was undone":
            true = self.parent
        elif "cancelled" in self.reason:
            true = any(may_have_acted(attempt) for op in self.of("cancel") for attempt in op["tries"])
        elif any(words in self.reason for words in TOO_LATE):
            return self.timing(step)
        elif "IllegalStateException" in self.reason:
            true = any(self.mode(each) == "throw" for each in self.plan.get(step, []))
        else:
            true = tries and tries[-1].refused and tries[-1].name == self.plan[step][-1].name and (self.reason != FOUND or tries[-1].resolved)
        self.check("2 a tree is undone only for the cause that it names", true, tries, self.job["work"])

    def timing(self, last_step):
        """Works out the earliest time at which the deadline, limit or time-out that it names can have begun."""
        now = restarted = min(map(began, self.root.of("start")))
        for stage in self.shape.stages:
            if "go" in stage and self.job["waits"] and last_step != "go":
                used = self.used_signal()
                ends = [began(op) for op in self.of("signal") if op["body"]["right"] and used in (None, op["body"]["value"]) and any(map(may_have_acted, op["tries"]))]
                now = restarted = max(now, min(ends + [now + WAIT] * (not used), default=now))
            for step in [last_step] if last_step in stage else stage:
                for tried, following in zip(self.tries[step], self.tries[step][1:] + [None]):
                    if tried.calls and (following or step != last_step):
                        rest = min((each.rest for each in self.plan[step] if each.rest and following and each.name == tried.name == following.name), default=0)
                        now = max(now, tried.settled() + rest)
                        restarted = max(restarted, tried.settled() + rest) if rest else restarted
            if last_step in stage or not last_step:
                break
        if "not decided" in self.reason:
            begin, span = restarted if self is self.root else min(map(began, self.root.of("start"))), self.root.shape.deadline
            if not self.check("2 no deadline passes during a wait", last_step != "go"):
                return
        else:
            begin, span = now, WAIT if "signal" in self.reason else self.shape.limits.get(last_step, float("inf"))
        decided = [t for each in self.tries.values() for tried in each for t, _ in tried.undos]
        decided += [a["t1"] for op in self.asks for a in answered(op, 200, 202) if a["body"]["status"].startswith("compensat")]
        if decided:
            spare = self.h.passed(begin, min(decided)) - span
            self.check("5 no deadline is early after a wait or a round" if "not decided" in self.reason else "5 no step's limit or wait is cut short", spare >= -SLACK, spare)
