"""A client tries to take, restart and cancel children, and gives them names that are too long or the same. It fails if it
gets in a child's way, or if a tree that can't run keeps what it took."""
from harness import until, verdict
from trees import cluster, part, path, read_book

c, wrong = cluster(), []


def expect(statuses, method, where, body=None):
    status, answer = c.ask(method, where, body, {"Prefer": "wait=2"})
    if status not in statuses:
        wrong.append(f"{method} {where[:80]} got {status} {answer}")
    return answer


for id in ("r~root.kids.a", "r%7Eroot.kids.a", "r%7eroot%2Ekids.a"):
    expect([400], "PUT", "/v1/sagas/limb/" + id, part())
expect([200], "PUT", path("root", "r~root.kids.a"), part(kids=[part("b")]))
expect([404], "POST", path("limb", "r~root.kids.a") + "/signals/go", {})
expect([404], "POST", path("limb", "r~root.kids.a") + "/cancel", {})
expect([202], "PUT", path("root", "r"), part(kids=[part("a", "waits", kids=[part("b")])]))
for kind, id in (("limb", "r~root.kids.a"), ("leaf", "r~root.kids.a~limb.kids.b")):
    expect([400, 409], "PUT", path(kind, id), part("other"))
    expect([409], "POST", path(kind, id) + "/cancel", {})
expect([200], "POST", path("limb", "r~root.kids.a") + "/signals/go", {})
if not until(lambda: c.saga("root/r")["status"] == "completed", 10):
    wrong.append(f"the tree is {c.saga('root/r')}")

for id, body in {
    "twins": part(kids=[part("a"), part("a")]),
    "long": part(kids=[part("~" * 200)]),
    "deep": part(kids=[part("a"), part("x" * 490, kids=[part("b")])]),
    "many": part(plain=20_001),
    "nul": part(kids=[part("a\0", "fails")]),
}.items():
    saga = c.saga("root/" + id, body, 10)
    kept = [name for name, words in read_book(c).items() if name.startswith(id) and words[-1][0] != "undone"]
    if saga["status"] != "compensated" or kept:
        wrong.append(f"{id} is {saga}, and keeps {kept}")
verdict(not wrong, f"{len(wrong)} faults {wrong}")
