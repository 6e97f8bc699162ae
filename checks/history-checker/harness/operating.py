"""Checks what operate.py did: resolutions, hung handlers and purges."""
from collections import Counter

from history import answered, began, may_have_acted

FOUND = "an operator found that it was not applied"


def given_up(h):
    """call -> when a finding that may have settled it as refused was first sent."""
    return {op["call"]["op"]: began(op) for op in reversed(h.of("resolve"))
            if not op["body"]["applied"] and "repeat" not in op["body"] and any(map(may_have_acted, op["tries"]))}


def check_all(h, check):
    for op in h.of("resolve"):
        calls = h.calls_of[op["call"]["op"]]
        if (done := answered(op, 200)) and "repeat" not in op["body"]:
            if op["body"]["applied"]:
                continue  # The other checks see whether its result was used.
            check("3 a call that was recorded as not applied is never applied", all(call["effect"] in (None, "declined") for call in calls), op, calls)
            check("3 a call that was recorded as not applied is not sent again", all(call["began"] < done[0]["t1"] for call in calls), op, calls)
    for op in h.of("hang"):
        state = h.final["hangs"][op["key"]]["state"]
        check("3 a turn that hung takes effect once, after its retry", state["asked"] == state["done"] and bool(answered(op, 200)) <= state["done"] <= 1, op, state)
    for op in h.of("purge"):
        final = h.final["hangs"][op["key"]]
        saga, applied = final["saga"], int(final["saga"]["status"] == "completed")
        check("2 all applied or all undone", final["state"] == {"asked": applied, "done": applied}, op, final)
        if op["start"]["status"] in (200, 202):
            check("1 acknowledged sagas are kept", saga["status"] in ("completed", "compensated") and not answered(op, 404), op, final)
        for attempt in answered(op, 200):
            check("a purge lasts, and leaves only the status", saga == attempt["body"] and saga.get("purged") and not {"result", "reason"} & saga.keys(), op, final)
            check("3 a purged saga tells a repeat from another start", (op["same"]["status"], op["same"]["body"], op["other"]["status"]) == (200, saga, 409), op)
    if h.of("retry", "purge"):
        check.facts["the operator"] = dict(Counter(" ".join([op["f"], *(name for name, value in op.get("body", {}).items() if value), str(op["tries"][-1]["status"])])
                                                   for op in h.of("retry", "resolve", "hang", "purge")))
