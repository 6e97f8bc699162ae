"""Build 2 adds a field to the items of lists and of a set. After a forced rollback, build 1 changes those states. Each item must keep its own
value of that field, or else the turn must fail. CONTROL=1: the set's items differ in an older field too, the parcel moves unchanged,
and the card keeps its number."""
import atexit
from harness import CONTROL, Cluster, build, need, skald, verdict

one, two = build("Shop.java", 1), build("Shop.java", 2)
c = Cluster("Shop", two, nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
rc, said = skald("up", "--dir", c.dir)
need(rc == 0 and c.wait_healthy(), "skald up: " + said[-200:])


def upgrade(classes, *options):
    rc, said = skald("upgrade", "--dir", c.dir, "--classpath", classes, *options)
    need(rc == 0, "skald upgrade: " + said[-300:])


def state(**fields):
    return {"methods": [], "open": [], "sent": [], "seats": [], "visits": 0, **fields}


def card(number, holder):
    return [{"kind": "Card", "number": number, "holder": holder}]


def parcel(status):
    return [{"id": "p1", "status": status, "address": "1 Main Street"}]


seats = [{"train": "IC5", "day": "Monday"}, {"train": "IC6" if CONTROL else "IC5", "day": "Friday"}]
sent, number = ("packed", "1111") if CONTROL else ("sent", "2222")
cases = {  # what is stored, the call that build 1 handles, and the state that must follow
    "set": (state(seats=seats), ("visit", {}), state(seats=seats, visits=1)),
    "another-list": (state(open=parcel("packed")), ("send", {"status": sent}), state(sent=parcel(sent))),
    "named-tag": (
        state(methods=card("1111", "ada")),
        ("useCard", {"number": number}),
        state(methods=card(number, "ada" if CONTROL else "")),
    ),
}
for key, (before, _, _) in cases.items():
    need(c.call(f"customer/{key}/replace", {"with": before})[0] == 200, "replace")
rc, said = skald("upgrade", "--dir", c.dir, "--classpath", one)
need(rc != 0 and "would wait" in said, "the rollback was not refused: " + said[-300:])
upgrade(one, "--force")
answers = {key: c.call(f"customer/{key}/{call[0]}", call[1], seconds=5)[0] for key, (_, call, _) in cases.items()}
need(set(answers.values()) <= {200, 500}, f"build 1 answered {answers}")
upgrade(two)


def short(s):
    return {k: v for k, v in s.items() if v} if isinstance(s, dict) else s


wrong = []
for key, (before, call, after) in cases.items():
    got, want = c.state(f"customer/{key}"), after if answers[key] == 200 else before
    print(f"{key}: build 1 answered {answers[key]}\n  want {short(want)}\n  got  {short(got)}")
    if got != want:
        wrong.append(key)
verdict(not wrong, f"an item or its added field was lost or misplaced in {len(wrong)} of {len(cases)} cases {wrong}")
