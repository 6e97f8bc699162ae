"""Build 2 adds a field to the records in a state. After a forced rollback, build 1 changes them. Each must keep its own value of that field,
or else the turn must fail. CONTROL=1: other amounts, so that no record comes to look as another did before the turn."""
import atexit
from harness import CONTROL, Cluster, build, need, skald, verdict

one, two = build("Bank.java", 1), build("Bank.java", 2)
c = Cluster("Bank", two, start=False)
c.alive = lambda: [0, 1, 2]
atexit.register(skald, "down", "--dir", c.dir)
rc, said = skald("up", "--dir", c.dir)
need(rc == 0 and c.wait_healthy(), "skald up: " + said[-200:])


def upgrade(classes, *options):
    rc, said = skald("upgrade", "--dir", c.dir, "--classpath", classes, *options)
    need(rc == 0, "skald upgrade: " + said[-300:])


def pockets(a, b):
    return {"a": {"cents": a, "owner": "ada"}, "b": {"cents": b, "owner": "bob"}}


def due(*cents):
    return [{"cents": n, "payee": p} for n, p in zip(cents, ["gas", "rent"])]


d = 1 if CONTROL else 0
cases = {  # what is stored, the call that build 1 handles, and the state that must follow
    "all-of-it": (
        (pockets(100, 0), []),
        ("move", {"from": "a", "to": "b", "cents": 100 - d}),
        (pockets(d, 100 - d), []),
    ),
    "the-difference": (
        (pockets(70, 50), []),
        ("move", {"from": "a", "to": "b", "cents": 20 + d}),
        (pockets(50 - d, 70 + d), []),
    ),
    "equal-items": (({}, due(500 + d, 500)), ("payFirst", {}), ({}, due(500 + d, 500)[1:])),
}


def state(pair):
    return {"pockets": pair[0], "due": pair[1]}


for key, (before, _, _) in cases.items():
    need(c.call(f"account/{key}/open", state(before))[0] == 200, "open")
rc, said = skald("upgrade", "--dir", c.dir, "--classpath", one)
need(rc != 0 and "would wait" in said, "the rollback was not refused: " + said[-300:])
upgrade(one, "--force")
answers = {key: c.call(f"account/{key}/{call[0]}", call[1], seconds=5)[0] for key, (_, call, _) in cases.items()}
upgrade(two)
wrong = []
for key, (before, call, after) in cases.items():
    got, want = c.state(f"account/{key}"), state(after if answers[key] == 200 else before)
    print(f"{key}: build 1 answered {answers[key]}\n  want {want}\n  got  {got}")
    if got != want:
        wrong.append(key)
verdict(not wrong, f"added fields ended on another record in {len(wrong)} of {len(cases)} cases {wrong}")
