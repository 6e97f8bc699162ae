"""Checks a run's folder against the promises. A check's name begins with its number in docs/promises.md."""
import bisect
import zlib
from collections import Counter, defaultdict

import finding
import operating
import registers
import restores
import sagas
import schedules
import trees
import watches
from history import answered, began, may_have_acted
from shapes import family
from load import PROBES
from wire import unknown

CLOCK_SLACK = 2_000  # Microseconds. turn.now() has whole milliseconds.
LIMIT = 40  # Attempts a second at the metered service.
TAKEOVER = {"kill", "pause", "term", "empty_disk", "old_disk", "isolate", "isolate_reset", "deaf", "mute", "pair"}
TAKEOVER_OF_FIVE = {"two_empty_disks", "two_old_disks", "death_beside_restart", "death_beside_stall", "kill_two", "pause_two", "switch_home", "home_returns"}


class Tally:
    def __init__(self):
        self.made, self.broken, self.examples, self.facts = Counter(), Counter(), defaultdict(list), {}

    def __call__(self, name, holds, *evidence):
        self.made[name] += 1
        if not holds:
            self.broken[name] += 1
            if len(self.examples[name]) < 5:
                self.examples[name].append(evidence)
        return holds


def real_time_order(check, name, ops):
    """ops are (t0, t1, least, position, evidence). One that began after another ended may not be behind it."""
    ended = sorted(ops, key=lambda op: op[1])
    i, furthest = 0, None
    for op in sorted(ops, key=lambda op: op[0]):
        while i < len(ended) and ended[i][1] < op[0]:
            if furthest is None or ended[i][3] > furthest[3]:
                furthest = ended[i]
            i += 1
        check(name, furthest is None or op[2] >= furthest[3], op, "is behind", furthest)


def lists(h, check):
    hashes, timeline = {}, defaultdict(list)
    for key, log in h.logs.items():
        hashes[key] = [0]
        for entry in log:
            hashes[key].append(zlib.crc32(f"{hashes[key][-1]}{entry['k']}{entry['v']}{entry['nonce']}".encode()))
        state = h.final["states"].get(key, {})
        check("1 all is the same after every node is killed", (state.get("n"), state.get("hash")) == (len(log), hashes[key][-1]), key, state, len(log))

    def is_prefix(key, head):
        return head["n"] < len(hashes[key]) and hashes[key][head["n"]] == head["hash"]

    for op in h.of("write"):
        effects, acks = h.effects_of(op), answered(op, 200)
        if len(effects) > 1 and op["tries"][-1]["t1"] > effects[0]["mono"] + h.retention:
            continue  # The client went on repeating beyond the retention.
        check("3 a write takes effect at most once", len(effects) <= 1, op, effects)
        if acks:
            check("1 acknowledged writes are kept", any(entry["key"] == op["key"] for entry in effects), op)
        if not any(map(may_have_acted, op["tries"])) or answered(op, 422):
            check("7 a refused call has no effect", not effects, op, effects)
        elif effects:
            check("7 an effect comes from an attempt that was not refused",
                  any(may_have_acted(attempt) and attempt["t0"] <= effects[0]["mono"] for attempt in op["tries"]), op, effects)
        if len(finals := answered(op, 200, 422)) > 1:
            check("3 a repeat gets the first answer", all((a["status"], a["body"]) == (finals[0]["status"], finals[0]["body"]) for a in finals), op)
        for attempt in op["tries"]:
            check("only documented statuses", attempt["status"] in (-1, 0, 200, 412, 422, 429, 500, 503) + (409,) * bool(op.get("not_before")), op)
        if op.get("not_before") and effects:
            check("5 no key or id expires early", h.passed(op["not_before"] - h.retention, effects[0]["mono"]) >= h.retention - 10_000, op, effects)
        if effects:
            at = effects[0]["at"]
            if acks and acks[0]["body"]:
                check("1 an answer describes the turn that was kept", acks[0]["body"]["n"] == at and is_prefix(op["key"], acks[0]["body"]), op, effects)
            if not op["key"].startswith("audit"):
                timeline[op["key"]].append((began(op), acks[0]["t1"] if acks else float("inf"), at - 1, at, op["v"]))
    for op in h.of("read"):
        for attempt in answered(op, 200):
            head = attempt["body"].get("state", attempt["body"])
            check("6 reads show a prefix of the final list", is_prefix(op["key"], head), op)
            timeline[op["key"]].append((attempt["t0"], attempt["t1"], head["n"], head["n"], f"read of {op['key']} at {attempt['node']}"))
    for ops in timeline.values():
        real_time_order(check, "6 lists are linearizable", ops)
    asked = {op["v"] for op in h.of("write", "hook")}
    for (kind, v), entries in h.entries.items():
        if kind in ("write", "launch", "call", "timer", "poke", "nag"):
            check("7 nothing appears that was not sent", v in asked, entries)
    for repeat in h.final["repeats"]:
        first, same = repeat["first"], repeat["same"]
        expected = (200, h.final["sagas"][repeat["id"]]) if repeat["id"] else (first["status"], first["body"])
        got = (200 if same["status"] == 202 else same["status"], same["body"])
        check("3 a repeat gets the first answer", got == expected, repeat)
        check("3 a key or id with another body gets 409", repeat["changed"]["status"] == 409, repeat)
    for key, journal in h.final["journals"].items():
        check("a journal is numbered without gaps", [row[0] for row in journal] == list(range(1, len(journal) + 1)), key)
        kept = sum(row[2] in ("applied", "undone") for row in journal)
        check("a journal has every turn once", kept == len(h.logs[key]), key, len(h.logs[key]), Counter(row[2] for row in journal))


def messages(h, check):
    sent, got = defaultdict(list), defaultdict(list)
    for key, log in h.logs.items():
        for entry in log:
            for slot, target in enumerate(entry["to"]):
                sent[key, target].append((f"{key}/{entry['at']}/{slot}", entry["nonce"]))
            if entry["k"] == "msg":
                got[entry["v"].split("/")[0], key].append((entry["v"], entry["ref"]))
    for pair in sent.keys() | got.keys():
        for i in range(max(len(sent[pair]), len(got[pair]))):
            if not check("4 messages arrive once, in send order", sent[pair][i:i + 1] == got[pair][i:i + 1], pair, sent[pair][i:i + 3], got[pair][i:i + 3]):
                break


def client_order(h, check):
    groups = defaultdict(list)
    for op in h.of("write", "read"):
        if "seq" in op:
            groups[op.get("batch"), op.get("client"), op["key"]].append(op)
        if op.get("after") and (mine := h.effects_of(op)):
            check("4 a call waits for the one that it is after", any(e["at"] < mine[0]["at"] for e in h.find("write", op["after"])), op)
    for (batch, _, _), ops in groups.items():
        reached, in_doubt = 0, []
        for op in sorted(ops, key=lambda op: op["seq"]):
            attempt = op["tries"][0]
            if op["f"] == "read":
                if attempt["status"] == 200:
                    check("4 a typed query sees the calls passed before it", attempt["body"]["n"] >= reached, op, reached)
                continue
            for entry in h.effects_of(op):
                name = "4 a batch is handled in array order" if batch else "4 a typed client's calls are handled in order"
                check(name, entry["at"] > reached, op, entry, reached)
                # A call that ended in doubt may land after those passed later still, but not after those queued behind it.
                if in_doubt := [(ended, at) for ended, at in in_doubt if ended > attempt["t0"] + CLOCK_SLACK]:
                    check("4 no typed call overtakes one that then ends in doubt", all(at < entry["at"] for _, at in in_doubt), op, entry, in_doubt[0])
                if not batch and unknown(attempt["status"]):
                    in_doubt.append((attempt["t1"], entry["at"]))
                else:
                    reached = entry["at"]


def deletions(h, check):
    for key, log in h.logs.items():
        turns, items, holds = 0, set(), set()
        for entry in log if key.startswith("audit") else []:
            kind, v = entry["k"], entry["v"]
            found = (entry["ref"], int(entry["info"].split("/")[0]))
            if not check("deletion leaves nothing", found == (turns, len(items)), entry, turns, len(items)):
                break
            turns += 1
            if kind in ("t-ring", "t-doom"):
                check("5 only the current schedule fires", v in items, entry)
                items.discard(v)
            if kind == "t-add":
                items.add(v)
            elif kind == "t-do":
                holds.add(v)
            elif kind == "t-undo":
                check("an undo never finds its object deleted", v in holds, entry)
            elif kind in ("t-wipe", "t-doom"):
                turns, items, holds = 0, set(), set()
        else:
            if key.startswith("audit"):
                check("5 every schedule fires", not items, key, sorted(items))


def used_ids(h, check):
    for op in h.of("reuse"):
        last = op["tries"][-1]
        check("3 a saga's id is used once, for ever", last["status"] == 410 and not h.find("do", op["id"] + "-again/a"), op)
        attempts = op["tries"] + op["others"]
        gone = min((attempt["t1"] for attempt in attempts if attempt["status"] == 410), default=last["t1"])
        check("5 no key or id expires early", h.passed(op["not_before"] - h.retention, gone) >= h.retention - 10_000, op)
        for attempt in op["others"]:
            if attempt["status"] not in (-1, 0, 429, 503):
                check("3 a read or cancel of an expired saga gets 410", attempt["status"] in ((410,) if attempt["t0"] > gone else (200, 409, 410)), op["id"], attempt)


def errors(h, check):
    for ops in h.ops.values():
        for op in ops:
            for attempt in op["tries"]:
                if attempt["status"] >= 400 and attempt["node"] != "typed":
                    body = attempt["body"] or {"status": attempt["status"], "title": "?", "detail": "?"}  # A whole batch's is not kept.
                    check("an error is a problem document", body.get("status") == attempt["status"] and body.get("title") and body.get("detail")
                          and ("batch" in op or attempt.get("stream") or attempt.get("type") == "application/problem+json"), attempt)
                    if attempt["status"] == 429 and not attempt.get("stream"):
                        check("a 429 has Retry-After", attempt.get("retry"), attempt)
                    if attempt["status"] == 500 and attempt["body"]:
                        cause = "did not return" if op["f"] == "hang" else "asked to"
                        check("a 500 comes only from a handler that threw or hung", cause in body["detail"], attempt)
    for op in h.of("surprise"):
        check("only documented statuses", False, op)
    check.facts["429 and 503"] = dict(Counter(f"{a['status']} {a['body']['detail'][:70]}" for ops in h.ops.values() for op in ops for a in op["tries"]
                                              if a["status"] in (429, 503) and a["body"]).most_common(12))


def refused_events(h, check):
    listed = Counter((row["key"], row["body"]["v"]) for row in h.final.get("refused", []) if "v" in row["body"])
    sent = Counter((entry["info"], v) for (kind, v), entries in h.entries.items() if kind == "nag" for entry in entries)
    for each in listed.keys() | sent.keys():
        check("a refused event is listed once, and has no effect", listed[each] == sent[each] and not h.find("unwanted", each[1]), each, listed[each], sent[each])


def hook_ledger(h, check):
    """Every acknowledged event is used, fallen back or listed: exactly one."""
    listed, tries = h.listed_signals, trees.gather(h)
    skipping = {saga for op in h.of("tree") for _, saga, job in family(op["type"], op["id"], op["job"]) if not job["waits"]}
    hooks = {(op["id"], op["go"]["value"]): op for op in h.of("hook")}
    for k, n in listed.items():
        check("a signal is listed once, and only if its saga was undone or skipped the wait",
              n == 1 and (h.final["sagas"][k[0]]["status"] == "compensated" or k[0] in skipping), k, n)
    for k, op in hooks.items():
        names = ("pay", "resort") if op["type"] in ("timed", "bound") else ("seal",)
        used = [t for t in tries[op["id"]] if t.name in names and t.effects]
        notes = h.effects_of(op)
        check("an event is not both listed and fallen back", not (notes and listed[k]), op)
        if any(a["status"] == 200 for a in op["tries"]):
            check("an acknowledged event is used, listed or fallen back", bool(notes or listed[k] or used), op, h.final["sagas"][k[0]])
            if not notes and used:
                check("a used signal is not listed", not listed[k], k, h.final["sagas"][k[0]], str([(t.name, bool(t.effects)) for t in tries[op["id"]]]))
            t = min(a["t1"] for a in op["tries"] if a["status"] == 200)
            check("a repeat of a taken event is not refused", all(a["status"] not in (400, 404, 409, 410, 422, 500) for a in op["tries"] if a["t0"] > t), op)


def feed_and_scans(h, check):
    if not h.of("feed"):
        return
    rows = defaultdict(list)
    for op in h.of("feed"):
        for key, *row in op["entries"]:
            rows[key].append(row)
    for key, log in h.logs.items():
        check("the feed gives an object's entries once, in order", [row[0] for row in rows[key]] == list(range(1, len(rows[key]) + 1)), key)
        kept = [row for row in rows[key] if row[1] in ("applied", "undone")]
        check("the feed has every turn, and no other", len(kept) == len(log) and all(row[2] in (None, e["v"]) for row, e in zip(kept, log)), key, len(kept), len(log))
    first_ack = {}
    for op in h.of("write"):
        for attempt in answered(op, 200)[:not op["key"].startswith("audit")]:
            first_ack[op["key"]] = min(attempt["t1"], first_ack.get(op["key"], attempt["t1"]))
    for op in h.of("scan"):
        counts = Counter(op["keys"])
        wrong = [key for key, t in first_ack.items() if t < op["began"] and not counts[key]] + [key for key in counts if counts[key] > 1]
        check("a scan lists each object once", not wrong, op["began"], wrong[:10])


def calls_unanswered(logs):
    return sum((entry["k"] == "call") - (entry["k"] == "answered") for log in logs.values() for entry in log)


def actions(h, check):
    owners = defaultdict(set)
    for op, calls in h.calls_of.items():
        check("3 a call keeps one key", len({call["key"] for call in calls}) == 1, calls)
        for call in calls:
            owners[call["key"]].add(op)
            if call["nonce"]:
                check("a call is made only once its intent is saved", [e["nonce"] for e in h.find("call", op)] == [call["nonce"]], call)
    for key, ops in owners.items():
        check("3 no two calls share a key", len(ops) == 1, key, sorted(ops))
    for (kind, v), entries in h.entries.items():
        if kind == "call":
            effects = [call["effect"] for call in h.calls_of[v] if call["effect"]]
            expected = [(entries[0]["key"], entries[0]["nonce"], "refused:declined" if e == "declined" else f"done:{e}") for e in effects]
            got = [(e["key"], e["ref"], e["info"]) for e in h.find("answered", v)]
            if v in h.given_up and set(effects) <= {"declined"}:
                expected.append((entries[0]["key"], entries[0]["nonce"], "refused:" + operating.FOUND))
            check("3 an action's true outcome is delivered once", len(got) == 1 and len(effects) <= 1 and got[0] in expected, entries, got, expected)
        elif kind in ("answered", "ended"):
            check("7 nothing appears that was not sent", h.find("call" if kind == "answered" else "launch", v), entries)
    begun = sorted(call["began"] for call in h.calls if call["path"] == "/metered")
    for first, last in zip(begun, begun[LIMIT:]):
        check("no second has more attempts begin than the declared limit", last - first >= 1e6, first, last - first)
    times = [call["t"] for call in h.calls if call["path"] == "/metered"]
    check.facts[f"most arrivals in a second, for a limit of {LIMIT}"] = max((bisect.bisect_left(times, t + 1e6) - i for i, t in enumerate(times)), default=0)
    check.facts["calls that were repeated"] = sum(len(calls) > 1 for calls in h.calls_of.values())


def liveness(h, check, plan):
    check("live: nodes stay up, and become steady and settled", True)
    for event in h.events:
        if event["event"] == "trouble":
            check("live: nodes stay up, and become steady and settled", False, event)
    check("live: nothing is left running or stalled", not h.final["running"] + h.final["stalled"], h.final["running"][:3], h.final["stalled"][:3])
    begin, healed, end = h.when("faults_begin"), h.when("healed"), h.when("load_ends")
    successes = {key: [begin, end] for key in PROBES}
    for op in h.of("write"):
        if op["key"] in successes:
            successes[op["key"]] += [attempt["t1"] for attempt in answered(op, 200) if begin < attempt["t1"] < end]
    gaps = [(b - a, a, b) for times in map(sorted, successes.values()) for a, b in zip(times, times[1:])]
    check("live: every probe is served after healing", all(sorted(times)[-2] > end - 3e6 for times in successes.values()))
    faults = [event for event in h.events if event["event"] == "fault" and event["t"] < healed]
    check.facts["faults"] = dict(Counter(event["name"] for event in faults))
    check.facts["commands (status)"] = dict(Counter(f"{e['name']} ({e['status']})" for e in h.events if e["event"] == "command"))
    check.facts["longest gap, s"] = round(max(gaps)[0] / 1e6, 2)
    check.facts["after healing, s"] = {what: t and round(max(0, t - healed) / 1e6, 1) for what, t in (
        ("served", max((b for gap, a, b in gaps if gap > 1.5e6), default=healed)),
        ("steady", h.when("steady_at_last")), ("settled", h.when("settled_at_last")))}
    last = max(entry["mono"] for log in h.logs.values() for entry in log if entry["k"] in ("do", "undo", "ended", "answered"))
    check.facts["last saga or call ended after the load, s"] = round((last - end) / 1e6, 1)
    check.facts["at the end"] = next({k: e[k] for k in ("nodes", "shards")} for e in h.events if e["event"] == "load_ends")
    if plan.one_fault_at_a_time:
        check.facts["gap by fault, s"] = by_fault = {}
        for fault, following in zip(faults, [event["t"] for event in faults[1:]] + [end]):
            by_fault[fault["name"]] = gap = round(max(gap for gap, _, b in gaps if fault["t"] < b <= following) / 1e6, 2)
            if fault["name"] in TAKEOVER or (plan.replicas == 5 and fault["name"] in TAKEOVER_OF_FIVE):  # Probes are 0.2 s apart.
                check("live: a new leader within 2 s", gap < 2.2, fault, gap)
            elif fault["name"] == "home_cut_off":
                check("live: another region leads within 5 s", gap < 5, fault, gap)


def run(h, plan):
    check = Tally()
    h.index()
    h.retention, h.given_up = plan.retention * 1e6, operating.given_up(h)
    for part in (lists, messages, client_order, schedules.check_all, deletions, actions, sagas.check_all, registers.check_all,
                 used_ids, errors, refused_events, hook_ledger, feed_and_scans, trees.check_all, finding.check_all, operating.check_all, restores.check_all):
        part(h, check)
    watches.check_all(h, check, plan)
    liveness(h, check, plan)
    for entry in (entry for log in h.logs.values() for entry in log if plan.most_ahead):
        check("no turn follows a fast clock", entry["now"] * 1000 - h.wall(entry["mono"]) < plan.most_ahead * 1e6, entry)
    check.facts["attempts by status"] = dict(Counter(a["status"] for ops in h.ops.values() for op in ops for a in op["tries"]))
    check.facts["entries"] = sum(map(len, h.logs.values()))
    return check
