"""Checks each second that restore.py read back against the lists of the cluster that went on."""
from collections import Counter, defaultdict
from itertools import takewhile

from history import answered, began

SLACK = 20_000


def check_one(h, check, restored):
    logs, second, label = restored["logs"], restored["second"] * 1e6, (restored["spoilt"], restored["second"])
    # Each run of a handler draws a nonce, so the lists agree just as far as the restore went.
    kept = {key: len(list(takewhile(lambda pair: pair[0]["nonce"] == pair[1]["nonce"], zip(log, h.logs[key])))) for key, log in logs.items()}
    for op in h.of("write"):
        for entry in h.effects_of(op) if not op["key"].startswith("audit") else []:
            if (acks := answered(op, 200)) and h.wall(acks[0]["t1"]) < second - SLACK:
                check("a restored second has every write that was answered before it", entry["at"] <= kept[op["key"]], label, op)
            elif h.wall(began(op)) > second + SLACK:
                check("a restored second has no write that was sent after it", entry["at"] > kept[op["key"]], label, op)
    sent, got, steps = defaultdict(list), defaultdict(list), defaultdict(lambda: {"do": Counter(), "undo": Counter()})
    for key, log in logs.items():
        for at, entry in enumerate(log, 1):
            for slot, target in enumerate(entry["to"]):
                sent[key, target].append((f"{key}/{at}/{slot}", entry["nonce"]))
            if entry["k"] == "msg":
                got[entry["v"].split("/")[0], key].append((entry["v"], entry["ref"]))
            if entry["k"] in ("do", "undo"):
                saga, step = entry["v"].split("/")
                steps[saga][entry["k"]][step, entry["info"]] += 1
    for pair in sent.keys() | got.keys():
        check("after a restore, messages arrive once, in send order", sent[pair] == got[pair], label, pair, sent[pair][-3:], got[pair][-3:])
    held = 0
    for saga, status in restored["sagas"].items():
        done, undone = steps[saga]["do"], steps[saga]["undo"]
        standing = {step for step, _ in done - undone}
        check("after a restore, a step or undo takes effect at most once", {*done.values(), *undone.values()} <= {1} and undone <= done, label, saga, str(steps[saga]))
        check("after a restore, a saga is all applied or all undone", {"absent": not done, "compensated": not standing,
              "completed": not undone and {"a", "b", "last"} <= standing}.get(status, True), label, saga, status, str(steps[saga]))
        if done and status in ("running", "compensating"):
            amount = next(spec["amount"] for spec in h.sagas[saga]["specs"] if spec["tag"] == next(iter(done))[1])
            held += amount * (("a" in standing) - ("last" in standing))
    check("after a restore, money is conserved, with what waiting sagas hold", restored["money"] + held == 0, label, restored["money"], held)
    for op in h.of("start"):
        if any(h.wall(attempt["t1"]) < second - SLACK for attempt in answered(op, 200, 202)):
            check("a restored second has every saga that was started before it", restored["sagas"][op["id"]] != "absent", label, op)


def check_all(h, check):
    for restored in h.restored:
        if check("a second is restored, or a spoilt object's refusal names one that is", "logs" in restored and restored["objects"], restored["spoilt"], restored["said"]):
            check("live: a restored cluster comes to rest", restored["at_rest"], restored["spoilt"])
            check_one(h, check, restored)
            check.facts[f"restored with an object {restored['spoilt']}"] = {
                "seconds before the one asked for": restored["asked"] - restored["second"], **Counter(restored["sagas"].values())}
