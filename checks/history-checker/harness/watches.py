"""Checks what watch.py was told. The answers about lists and sagas are also judged as reads, by check.py and sagas.py."""
from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate, pairwise

from history import answered, began
from sagas import RANK


def read_no_sooner_than(attempt, before):
    """An answer with no news that came as its wait ended was read then. One that came sooner or later may have been hurried."""
    end = attempt["t0"] + attempt.get("wait", 0) * 1e6
    return end - 0.1e6 if before and attempt["version"] == before["version"] and end <= attempt["t1"] < end + 0.4e6 else attempt["t0"]


def known_places(h):
    """For each list, register and saga: (a time, the furthest place in its life that it was known to have reached), in order."""
    known = defaultdict(list)
    for op in h.of("read"):
        known[op["key"]] += [(a["t1"], a["body"].get("state", a["body"])["n"]) for a in answered(op, 200)]
    for op in h.of("write"):
        known[op["key"]] += [(a["t1"], entry["at"]) for a in answered(op, 200)[:1] for entry in h.effects_of(op)[:1] if not op["key"].startswith("audit")]
    for op in h.of("start", "inspect"):
        known[op["id"], "saga"] += [(a["t1"], RANK[a["body"]["status"]]) for a in answered(op, 200, 202)]
    for op in h.of("watched-write"):
        known[op["key"]].append((op["tries"][-1]["t1"], len(known[op["key"]]) + 1))
    return defaultdict(list, {name: list(accumulate(sorted(pairs), lambda a, b: (b[0], max(a[1], b[1])))) for name, pairs in known.items()})


def check_all(h, check, plan):
    known, writes, written, delays = known_places(h), defaultdict(list), defaultdict(list), [0]
    for op in h.of("watched-write"):
        check("live: a write that is repeated is taken at last", op["tries"][-1]["status"] == 200, op)
        writes[op["key"]].append(op)
        written[op["key"], op["value"]].append((len(writes[op["key"]]), began(op)))

    def places(op, attempt):
        """Where in its life the thing can have been. A deleted register looks the same each time."""
        if op["watched"] != "register":
            return [RANK[attempt["body"]["status"]] if op["watched"] == "saga" else attempt["body"]["state"]["n"]]
        value = attempt["body"]["state"]["value"]
        return [0] * (value == 0) + [place for place, sent in written[op["key"], value] if sent < attempt["t1"]]

    for op in (op for op in h.of("read", "inspect", "watch") if "watched" in op):
        name, answers = (op["id"], "saga") if "id" in op else op["key"], [attempt for attempt in op["tries"] if attempt["status"] == 200]
        for attempt in op["tries"]:
            check("only documented statuses", attempt["status"] in (-1, 0, 200, 429, 503) + (404,) * ("id" in op), name, attempt)
        for before, attempt in pairwise([None] + answers):
            here = places(op, attempt)
            if not check("a watch shows only what was written", here, name, attempt):
                break
            count = bisect_left(known[name], (read_no_sooner_than(attempt, before),))
            reached = count and known[name][count - 1][1]
            check("a watch misses no change in silence", max(here) >= reached, name, attempt, reached)
            if not before:
                continue
            there = places(op, before)
            check("a watch never goes back", max(here) >= min(there), name, before, attempt)
            check("a watch's version changes with its value", attempt["version"] != before["version"] or attempt["body"] == before["body"], name, before, attempt)
            if op["watched"] != "saga" and not attempt["skipped"]:
                # From one absence to the next, a whole life may go unseen.
                starts = places(op, before | {"t1": attempt["t1"]})
                check("a watch says when it has skipped a value", any(0 <= b - a <= 1 for a in starts for b in here), name, before, attempt)
            if op["watched"] == "register" and len(here) == len(there) == 1 and here > there:
                delays.append(attempt["t1"] - known[name][there[0]][0])
                if plan.one_fault_at_a_time:  # Each lasts 4 s. A stream that had fallen silent would take 12 s to give up.
                    check("live: a watcher hears of a change within 9 s", delays[-1] < 9e6, name, before, attempt)
        if op["watched"] == "register":
            check("live: a watch comes to the last value", answers and places(op, answers[-1]) == [len(writes[name])], name, op["tries"][-3:])
    if writes:
        check.facts["from a write's answer to its watcher's, s"] = {
            what: round(sorted(delays)[int(share * (len(delays) - 1))] / 1e6, 3) for what, share in (("median", 0.5), ("p99", 0.99), ("longest", 1))}
