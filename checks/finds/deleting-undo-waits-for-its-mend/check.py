"""Sagas whose undos delete their members begin on 0.5.0, where one of those undos already waits for another saga. After
an upgrade all are cancelled. Each that would delete must be listed with its mend, and must finish once a build sends an event
instead. Every member must then have what she began with, and be deleted if that is nothing. With CONTROL=1 the upgrade
brings that build at once."""

import time
from harness import CONTROL, Cluster, build, need, until, verdict
from operating import QUICK_JVM, release
from restoring import compiled_for

BEFORE = {"new": 0, "spent": 100, "overdrawn": 10, "crowded": 0, "shared": 10}
CHANGES = {
    "a": ("new", 100, [10]),
    "b": ("spent", -100, [5]),
    "c": ("overdrawn", -10, [-10]),
    "d": ("crowded", 1, [1] * 200),
    "e": ("shared", 5, []),
    "f": ("shared", -10, []),
}


def cancel(id):
    c.ask("POST", f"/v1/sagas/change/{id}/cancel", {})


def told():
    return {row["key"] for row in c.listing("stalled") if "An undo may not delete" in row["reason"]}


old = release("0.5.0")
c = Cluster("Clubs", compiled_for(old, "Clubs.java", 1), nodes=1, jvm=QUICK_JVM, checkout=old)
for member, points in BEFORE.items():
    need(not points or c.call(f"member/{member}/give", {"points": points})[0] == 200, "no points were given")
for id, (member, first, then) in CHANGES.items():
    c.saga("change/" + id, {"member": member, "first": first, "then": then})
    need(until(lambda: c.saga("change/" + id).get("step") == "approval", 20), f"{id} is not waiting")
cancel("e")
need(until(lambda: c.listing("stalled"), 20), "the undo does not wait for the other saga")
c.stop_all()
c.start_all(build("Clubs.java", 2 if CONTROL else 1))
for id in "abcd":
    cancel(id)
if not CONTROL:
    if not until(lambda: told() == set("abcde"), 40):
        verdict(False, f"the sagas that are listed with the mend are {sorted(told())}")
    c.stop_all()
    c.start_all(build("Clubs.java", 2))
need(until(lambda: c.saga("change/e")["status"] == "compensated", 40), "the first undo did not run")
cancel("f")
ended = until(lambda: all(c.saga("change/" + id)["status"] == "compensated" for id in CHANGES), 40)
time.sleep(1)
quiet = until(lambda: not c.listing("stalled"), 30)
after = {m: (c.state("member/" + m)["points"], c.call(f"member/{m}/exists", {})[1]) for m in BEFORE}
right = after == {member: (points, points > 0) for member, points in BEFORE.items()}
verdict(ended and quiet and right, f"points, and whether they exist: {after}; stalled: {c.listing('stalled')}")
