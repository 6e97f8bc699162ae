"""Checks schedules. Every time here is in microseconds by the wall clock that the nodes share."""
from collections import Counter

from history import began

SLACK = 2_000  # turn.now() has whole milliseconds.


def next_due(timer):
    start, period = timer["set"]["now"] * 1000, timer["set"]["ref"] * 1000
    if timer["kind"] == "cron":
        period = 60_000_000
        start -= start % period
    return timer.get("dues", [start])[-1] + period


def occurrence(check, timer, entry, fired, start, period):
    """Judges a firing by its turn.dueAt(), which shows the occurrences that were left out before it."""
    before, due = timer.setdefault("dues", [start]), int(entry["info"]) * 1000
    check("5 never before dueAt", fired >= due - SLACK, entry, fired - due)
    if len(before) == 1:
        check("5 the first dueAt is the time that was set", due == start + period, entry, timer["set"])
    elif check("5 each occurrence fires once, in order and in phase", due > before[-1] and (due - start) % period == 0, entry, before[-1]):
        check("5 no occurrence is missing", due == before[-1] + period, entry, {"period": period, "left out": (due - before[-1]) // period - 1})
    before.append(due)


def check_all(h, check):
    calm, load_ends = h.when("steady_at_last"), h.wall(h.when("load_ends"))
    lateness, phases, asked = [], [], {op["v"]: began(op) for op in h.of("write")}
    for key, log in h.logs.items():
        active = {}
        for entry in (entry for entry in log if entry["k"] in ("timer", "fire")):
            time = h.wall(entry["mono"])
            if entry["k"] == "timer":
                name, kind, *plain = entry["info"].split("/")
                old = active.pop(name, None)
                if old and kind != "cancel":
                    overdue = entry["now"] * 1000 - next_due(old)
                    check("5 what is due fires before its schedule is set again", overdue < 0, old["set"], entry, overdue)
                if old and name == "steady" and calm:
                    check("5 an interval goes on after healing", old["fires"] and old["fires"][-1] > load_ends - 2e6, entry, old["fires"][-1:])
                if old and name == "cron" and calm:
                    minute = (load_ends - 3e6) // 60e6 * 60e6
                    check("5 cron goes on after healing", minute < h.wall(old["set"]["mono"]) + 1e6 or old["fires"] and old["fires"][-1] >= minute - SLACK, entry, old)
                # The audit cancels all of a clock's schedules, so one that was lost shows as a cancel or a replacement long after it was due.
                if old:
                    rule = "5 every schedule fires" if old["kind"] == "once" else "5 a recurring schedule catches up"
                    check(rule, time - max(next_due(old), h.wall(calm) if calm else load_ends) < 5e6, old["set"], entry, time - next_due(old))
                if kind != "cancel":
                    active[name] = {"set": entry, "kind": kind, "fires": [], "event": 0 if plain else entry["nonce"]}
                continue
            timer = active.get(entry["v"])
            if not check("5 only the current schedule fires", timer and timer["event"] == entry["ref"], entry, timer and timer["set"]):
                continue
            if key.startswith("clock"):  # Elsewhere an occurrence may have thrown, and is then passed.
                earliest = min(active.values(), key=next_due)
                check("5 an object's schedules fire in order", int(entry["info"]) * 1000 <= next_due(earliest), entry, earliest["set"])
            fires, start, period = timer["fires"], timer["set"]["now"] * 1000, timer["set"]["ref"] * 1000
            fires.append(time)
            if timer["kind"] == "cron":
                period = 60_000_000
                start -= start % period
            check("5 never early", time >= start + len(fires) * period - SLACK, entry, timer["set"], len(fires))
            if timer["kind"] != "cron":  # This rests on nothing that a node says of the time.
                spare = h.passed(asked[timer["set"]["v"]], entry["mono"]) - len(fires) * period
                check("5 a delay counts from no earlier than its request", spare >= -10_000, entry, timer["set"], spare)
            if timer["kind"] == "once":
                check("5 every schedule fires", True)
                lateness.append(time - start - period)
                del active[entry["v"]]
            occurrence(check, timer, entry, time, start, period)
            if entry["v"] == "steady" and calm and load_ends - 2e6 < time < load_ends:
                phases.append((time - start) % period / 1000)
        for timer in active.values():
            check("5 every schedule fires", False, timer)
    if phases:
        check("5 an interval keeps its phase", sorted(phases)[len(phases) // 2] < 250, sorted(phases))
    check.facts["schedules late, ms (median, most)"] = [round(sorted(lateness)[i] / 1000) for i in (len(lateness) // 2, -1)]
    check.facts["moves of the wall clock (at s, by ms)"] = [(b["at"], (b["wall_minus_mono"] - a["wall_minus_mono"]) / 1000) for a, b in zip(h.clocks, h.clocks[1:])][:20]
    check.facts["turns whose time was over 1 s ahead, by seconds"] = dict(Counter(
        round(ahead / 1e6) for log in h.logs.values() for e in log if (ahead := e["now"] * 1000 - h.wall(e["mono"])) > 1e6))
