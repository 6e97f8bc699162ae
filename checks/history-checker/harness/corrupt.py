"""Damages a good history in one small way at a time. The checker must notice each."""
import multiprocessing
import os
from itertools import pairwise

import check
from history import History, answered
from plans import SCENARIOS


def acked(h, test):
    return next(op for op in h.of("write") if answered(op, 200) and test(op))


def swap_values(h, a, b):
    x, y = (next(entry for entry in h.final["logs"][op["key"]] if entry["v"] == op["v"]) for op in (a, b))
    x["v"], y["v"] = y["v"], x["v"]


def duplicate_write(h):
    log = h.final["logs"]["probe0"]
    log.append(dict(log[0]))


def refusal_with_effect(h):
    for attempt in acked(h, lambda op: op["key"] == "probe1")["tries"]:
        attempt["status"] = 429 if attempt["status"] > 0 else -1


def reordered_typed_calls(h):
    a = acked(h, lambda op: op.get("client") == 0)
    swap_values(h, a, acked(h, lambda op: op.get("client") == 0 and op["key"] == a["key"] and op is not a))


def reordered_batch(h):
    b = acked(h, lambda op: op.get("after") and op["seq"] == 1)
    swap_values(h, b, acked(h, lambda op: op["v"] == b["after"]))


def lying_cancel(h):
    next(attempt for op in h.of("cancel") for attempt in answered(op, 409)).update(status=200, body={"status": "compensating"})


def lost_refund(h):
    h.calls.remove(next(call for call in h.calls if call["path"] == "/refund" and call["effect"]))


def early_deadline(h):
    for op in h.of("start"):
        for attempt in op["tries"] if "/hasty/" in op["path"] else []:
            attempt["t0"] += 50_000


def second_key(h):
    call = next(call for call in h.calls if call["path"] == "/charge")
    h.calls.append(call | {"key": "another", "effect": False})


def steady_firings(h):
    """Each firing of a one-second interval, with its list and the next firing."""
    for log in h.final["logs"].values():
        fires = [entry for entry in log if (entry["k"], entry["v"]) == ("fire", "steady")]
        yield from ((log, a, b) for a, b in zip(fires, fires[1:]))


def occurrence_dropped_by_its_replacement(h):
    for log in h.final["logs"].values():
        fired = {}
        for entry in log:
            name, _, kind = entry["info"].partition("/")
            if entry["k"] == "fire":
                fired[entry["v"]] = entry
            elif entry["k"] == "timer" and (dropped := fired.pop(name, None)) and not kind.startswith("cancel"):
                dropped["k"] = "nothing"
                return


def later_schedule_fired_first(h):
    log = h.final["logs"]["clock0"]
    i = next(i for i, (a, b) in enumerate(zip(log, log[1:])) if a["k"] == b["k"] == "fire" and a["v"] != b["v"] and a["info"] < b["info"])
    log[i], log[i + 1] = log[i + 1], log[i]


def occurrence_dropped_in_a_calm(h):
    """The one before it was late, so the dropped one was past."""
    _, late, dropped = next(each for each in steady_firings(h) if each[1]["mono"] > h.when("load_ends") - 4e6)
    late["mono"], dropped["k"] = dropped["mono"], "nothing"


def firing_5_ms_early(h):
    entry = next(a for _, a, _ in steady_firings(h) if a["mono"] > h.when("healed"))
    entry["mono"] -= h.wall(entry["mono"]) - int(entry["info"]) * 1000 + 5_000


def deadline_not_begun_anew(h):
    """A saga that got its signal late is undone 10 s after its wait began, instead of 10 s after that ended."""
    signal = next(op for op in h.of("signal") if "/gate/" in op["path"] and answered(op, 200) and h.final["sagas"][op["id"]].get("step") == "last"
                  and not any(attempt["body"]["status"].startswith("compensat") for attempt in answered(op, 200)))
    h.final["sagas"][signal["id"]]["reason"] = "it was not decided within 10000 ms"
    for op in h.of("start", "write"):
        for attempt in op["tries"] if signal["id"] in (op.get("id"), op.get("body", {}).get("spec", {}).get("id")) else []:
            attempt["t0"] -= 10e6
    for entry in (entry for log in h.final["logs"].values() for entry in log if entry["v"].startswith(signal["id"] + "/")):
        if entry["k"] == "do" and not entry["v"].endswith("/last"):
            entry["mono"] -= 10e6
        elif entry["k"] == "t-do":
            entry["info"] = entry["info"].split("/")[0] + "/0"
    for call in (call for call in h.calls if call["op"] == signal["id"] + "/charge"):
        call["t"] -= 10e6


def expired_saga_not_found(h):
    h.of("reuse")[0]["others"][-1].update(status=404)


def ended(h, status, kind, words=""):
    return (op for op in h.of("tree") if op["type"] == kind and (final := h.final["sagas"][op["id"]])["status"] == status and words in final.get("reason", ""))


def entries(h, kind, begins=""):
    return (entry for log in h.final["logs"].values() for entry in log if entry["k"] == kind and entry["v"].startswith(begins))


def in_a_tree(h, status, kind, path):
    return next(entry for op in ended(h, status, "tree") for entry in entries(h, kind, op["id"] + path))


def child_not_undone(h):
    in_a_tree(h, "compensated", "untake", "~")["k"] = "nothing"


def child_ends_otherwise(h):
    h.final["sagas"][next(ended(h, "completed", "tree"))["id"] + "~tree.solo"] = {"status": "compensated", "reason": "its parent was undone"}


def final_step_before_the_decision(h):
    entry = in_a_tree(h, "completed", "take", "~tree.solo tell ")
    entry["mono"] = next(entries(h, "take", entry["v"].split("~")[0] + " seal "))["mono"] - 1


def parent_undone_before_its_child(h):
    entry = in_a_tree(h, "compensated", "untake", "~tree.solo first ")
    next(entries(h, "untake", entry["v"].split("~")[0] + " first "))["mono"] = entry["mono"] - 1


def results_out_of_order(h):
    entry = next(entry for entry in entries(h, "take") if entry["info"].count("@") > 1)
    entry["info"] = " ".join(reversed(entry["info"].split()))


def wrong_child_blamed(h):
    h.final["sagas"][next(ended(h, "compensated", "tree", "leaf/"))["id"]]["reason"] = "leaf/another: asked to"


def declined_rounds(h):
    """The calls of a first round that was declined, and of the second."""
    job = next(op for op in ended(h, "completed", "timed") if op["job"]["work"]["pay"] == " refuse")
    calls = [call for call in h.calls if call["op"].startswith(job["id"] + " pay ")]
    return [[call for call in calls if call["op"] == op] for op in sorted({call["op"] for call in calls})]


def try_and_fallback_both_applied(h):
    next(call for call in declined_rounds(h)[0] if call["effect"])["effect"] = "r0"


def fallback_before_the_refusal(h):
    for call in declined_rounds(h)[1]:
        call["answered"] += 1e9


def round_5_ms_early(h):
    first, second = declined_rounds(h)
    for call in first:
        call["answered"] = int(second[0]["op"].split(" ")[2]) - 895_000


def round_skipped(h):
    for call in declined_rounds(h)[1]:
        h.calls.remove(call)


def undone_50_ms_early(h, kind, words):
    ids = {op["id"] for op in ended(h, "compensated", kind, words) if op["job"]["waits"] and h.final["sagas"][op["id"]].get("step") == "pay"}
    for entry in entries(h, "untake"):
        entry["mono"] -= 50_000 * (entry["v"].split(" ")[0] in ids)


def deadline_early_after_a_wait(h):
    undone_50_ms_early(h, "timed", "not decided")


def time_limit_early(h):
    undone_50_ms_early(h, "bound", "time limit")


def unmatched_signal_taken(h):
    next(a for op in h.of("ask") if op["what"] == "signal" and not op["body"]["right"] for a in answered(op, 409)).update(status=200, body={"status": "running"})


def deadline_passes_at_a_wait(h):
    h.final["sagas"][next(op for op in ended(h, "compensated", "timed") if op["job"]["waits"])["id"]].update(step="go", reason="it was not decided within 700 ms")


def signal_lost_to_a_deadline(h):
    signal = next(op for op in h.of("ask") if op["what"] == "signal" and answered(op, 200) and h.final["sagas"][op["id"]]["status"] == "compensated")
    h.final["sagas"][signal["id"]].update(step="go", reason="it was not decided within 700 ms")


def child_cancelled(h):
    cancels = (op for op in h.of("ask") if op["what"] == "cancel" and "~" in op["id"] and h.final["sagas"][op["id"]]["status"] == "compensated")
    next(attempt for op in cancels for attempt in answered(op, 409)).update(status=200, body={"status": "compensating"})


def absent_child_started(h):
    child = next(saga_id for saga_id, final in h.final["sagas"].items() if "~" in saga_id and final["status"] == "absent"
                 and any(entries(h, "take", saga_id.rpartition("~")[0] + " first ")))
    attempt = {"node": "", "t0": h.when("load_ends"), "t1": h.when("load_ends"), "status": 200, "body": {"status": "compensated"}}
    h.ops["ask"].append({"what": "forge", "id": child, "tries": [attempt]})


def applied_after_the_finding(h):
    finding = next(op for op in h.of("resolve") if answered(op, 200) and op["body"].keys() == {"applied", "afterAttempt"})
    h.calls.append(finding["call"] | {"effect": "r0"})


def hung_turn_kept(h):
    h.final["hangs"][next(iter(h.of("hang")))["key"]]["state"]["done"] += 1


def purged_saga_started_again(h):
    next(op for op in h.of("purge") if answered(op, 200))["other"].update(status=202, body={"status": "running"})


def webhook_lost(h):
    hook = next(op for op in h.of("hook") if op["go"]["right"] and answered(op, 200) and h.final["sagas"][op["id"]]["status"] == "completed"
                and any(entry["v"] == op["v"] for entry in h.final["logs"][op["key"]]))
    next(entry for entry in h.final["logs"][hook["key"]] if entry["v"] == hook["v"])["k"] = "nothing"


def early_signal_not_listed(h):
    taken = {op["body"]["value"] for op in h.of("ask") if op["what"] == "signal" and answered(op, 200)}
    h.final["refused"].remove(next(row for row in h.final["refused"] if row["body"].get("value") in taken and h.final["sagas"][row["key"]].get("step")))


def successor_dropped(h):
    op = next(call["op"] for call in h.calls if call["path"] == "/before" and call["effect"]).removesuffix(" before")
    h.calls = [call for call in h.calls if call["op"] != op]


def limit_passed_by_one(h):
    calls = [call for call in h.calls if call["path"] == "/metered"]
    calls[check.LIMIT]["began"] = calls[0]["began"] + 999_000
    for call in calls[:check.LIMIT]:
        call["began"] = calls[0]["began"]


def clients_batch_reordered(h):
    a = acked(h, lambda op: op.get("library") and op["seq"] > 20)
    swap_values(h, a, acked(h, lambda op: op.get("batch") == a["batch"] and op["key"] == a["key"] and op is not a))


def outcome_twice_in_the_feed(h):
    page = next(op for op in h.of("changes") if op["type"] == "leaf")["entries"]
    page.append(page[0])


def erased_state_in_the_feed(h):
    entry = next(entry for op in h.of("changes") for entry in op["entries"] if entry.get("erased"))
    entry["state"] = entry["body"]


def index_row_lost(h):
    next(op for op in h.of("lookup") if op["last"] and op["rows"])["rows"].pop()


def index_row_flickers(h):
    [op for op in h.of("lookup") if not op["last"]][-1]["rows"].pop()


def stale_index_row(h):
    last = next(op for op in h.of("lookup") if op["last"])
    last["rows"].append(next(row for op in h.of("lookup") if op["value"] == last["value"] for row in op["rows"] if row not in last["rows"]))


def watched_pairs(h, kind):
    return (pair for op in h.of("watch", "read") if op.get("watched") == kind for pair in pairwise(answered(op, 200)))


def change_missed_by_a_watch(h):
    """A poll that was woken by a write sits out its wait, and then says that nothing happened."""
    a, b = next((a, b) for a, b in watched_pairs(h, "register") if b.get("wait") == 10 and b["t1"] - b["t0"] < 5e6
                and a["body"]["state"]["value"] not in (0, b["body"]["state"]["value"]))
    b.update(version=a["version"], body=a["body"], t1=b["t0"] + 10.1e6)


def skip_not_told(h):
    next(b for a, b in watched_pairs(h, "list") if b["body"]["state"]["n"] > a["body"]["state"]["n"] + 1)["skipped"] = False


def version_kept_for_a_new_value(h):
    a, b = next((a, b) for a, b in watched_pairs(h, "register") if a["body"] != b["body"])
    b["version"] = a["version"]


def restored_too_little(h):
    for restored in h.restored:
        restored["second"] += 3


def restored_too_much(h):
    for restored in h.restored:
        restored["second"] -= 3


def undo_lost_in_a_restore(h):
    restored = h.restored[0]
    next(entry for log in restored["logs"].values() for entry in log
         if entry["k"] == "undo" and restored["sagas"][entry["v"].split("/")[0]] == "compensated")["k"] = "nothing"


# For each scenario, the damage done to its history, and the check that must notice.
DAMAGE = {
    "single3": {
        second_key: "3 a call keeps one key",
        duplicate_write: "3 a write takes effect at most once",
        refusal_with_effect: "7 a refused call has no effect",
        reordered_typed_calls: "4 a typed client's calls are handled in order",
        reordered_batch: "4 a batch is handled in array order",
        lying_cancel: "2 a cancel's answer is true",
        lost_refund: "2 all applied or all undone",
        early_deadline: "5 no deadline or time-out is early",
    },
    "stepped3": {
        firing_5_ms_early: "5 never before dueAt",
        occurrence_dropped_in_a_calm: "5 no occurrence is missing",
        occurrence_dropped_by_its_replacement: "5 what is due fires before its schedule is set again",
        later_schedule_fired_first: "5 an object's schedules fire in order",
        deadline_not_begun_anew: "5 no deadline or time-out is early",
    },
    "archive3": {
        restored_too_little: "a restored second has every write that was answered before it",
        restored_too_much: "a restored second has no write that was sent after it",
        undo_lost_in_a_restore: "after a restore, a saga is all applied or all undone",
    },
    "erase3": {expired_saga_not_found: "3 a read or cancel of an expired saga gets 410"},
    "opcalm3": {
        applied_after_the_finding: "3 a call that was recorded as not applied is never applied",
        hung_turn_kept: "3 a turn that hung takes effect once, after its retry",
        purged_saga_started_again: "3 a purged saga tells a repeat from another start",
    },
    "newcalm3": {
        change_missed_by_a_watch: "a watch misses no change in silence",
        skip_not_told: "a watch says when it has skipped a value",
        version_kept_for_a_new_value: "a watch's version changes with its value",
        child_not_undone: "2 a tree is all applied or all undone",
        child_ends_otherwise: "2 a tree ends as one",
        final_step_before_the_decision: "2 final steps follow the decision, children's first",
        parent_undone_before_its_child: "2 a tree's undos run in reverse order",
        results_out_of_order: "2 results are those of the applied try, and of children in order",
        wrong_child_blamed: "2 a tree is undone only for the cause that it names",
        try_and_fallback_both_applied: "3 at most one of a step's tries takes effect, once",
        fallback_before_the_refusal: "2 a try follows only a settled refusal",
        round_5_ms_early: "5 no round is early",
        round_skipped: "2 tries run in the order written",
        deadline_early_after_a_wait: "5 no deadline is early after a wait or a round",
        time_limit_early: "5 no step's limit or wait is cut short",
        deadline_passes_at_a_wait: "2 no deadline passes during a wait",
        signal_lost_to_a_deadline: "2 one signal is taken, and its value used",
        child_cancelled: "2 a cancel of a child gets 409",
        absent_child_started: "2 no client starts a child",
        unmatched_signal_taken: "2 a signal that does not match is passed over",
        webhook_lost: "2 one signal is taken, and its value used",
        early_signal_not_listed: "a kept signal is listed exactly if its saga never came to the wait",
        successor_dropped: "2 a call is handed over once settled, and then finished",
        limit_passed_by_one: "no second has more attempts begin than the declared limit",
        clients_batch_reordered: "4 a batch is handled in array order",
        outcome_twice_in_the_feed: "the feed has each ended saga once",
        erased_state_in_the_feed: "the feed shows a state until its object is deleted",
        index_row_lost: "an index at rest has all that matches, and no more",
        index_row_flickers: "an index lists what matches throughout",
        stale_index_row: "an index's row matches when it is read",
    },
}


def broken_by(damage, folder, name):
    h = History(folder)
    try:
        damage(h)
    except StopIteration:
        return {}  # The history has nothing of that kind.
    return check.run(h, SCENARIOS[name]).broken


def missed(name, folder, undamaged):
    """Each kind of damage is judged alone, and must break its check more often than the undamaged history does."""
    kinds, wrong = dict(DAMAGE.get(name, {})), []
    if not {"PROMISE_PYTHON", "PROMISE_TYPESCRIPT"} & os.environ.keys():
        kinds.pop(clients_batch_reordered, None)
    with multiprocessing.Pool(3, maxtasksperchild=1) as pool:
        for damage, broken in zip(kinds, pool.starmap(broken_by, [(damage, folder, name) for damage in kinds], 1)):
            caught = broken.get(kinds[damage], 0) > undamaged[kinds[damage]]
            print(f"  corrupted on purpose, {damage.__name__}: {'caught' if caught else 'MISSED'}")
            wrong += [f"the checker missed: {damage.__name__}"] * (not caught)
    return wrong
