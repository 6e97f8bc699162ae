"""An earlier release (RELEASE, a commit; OLD may name its built checkout) stores items with a note. The upgraded build lacks the note, and has an
Unknown component. Their turns may wait. It fails if a repeat is not recognised, if a later build does not find the notes, or if a state whose
annotation left out its zeros reads differently than it did, or lacks the initial value of an added field."""
import json
import os
from harness import CHECKOUT, Cluster, need, verdict
from restoring import compiled_for, earlier_release, operate

KINDS = ["plain", "brief", "lenient", "renamed", "tagged"]
old = earlier_release(os.environ.get("RELEASE", "2f0a96ce"))
c = Cluster("Shop", compiled_for(old, "Shop.java", 1), nodes=1, checkout=old)
wrong = []


def replace(kind):
    item = {**({"@type": "One"} if kind == "tagged" else {}), "sku": "a", "note": "fragile"}
    return c.call(f"cart/{kind}/replace", {"with": {kind: item, "touches": 0}}, key="first")


def expect(what, got, want):
    if got != want:
        wrong.append(what)
        print(f"{what}:\n  want {want}\n  got  {got}")


for kind in KINDS:
    need(replace(kind)[0] == 200, "storing " + kind)
spent = c.call("trial/a/spend", {})[0] == 200
trial = c.state("trial/a")
print("the earlier release has", trial, "" if spent else "after refusing to change it")
c.kill(0)
operate(c, "upgrade", "--classpath", compiled_for(CHECKOUT, "Shop.java", 2))
c.file = json.load(open(c.dir + "/cluster.json"))
c.start_all()
for kind in KINDS:
    need(c.call(f"cart/{kind}/touch", {}, seconds=3)[0] in (200, 500), "a turn neither ran nor failed")
    expect(kind + " (repeat)", replace(kind), (200, {}))
expect("trial (turn)", c.call("trial/a/touch", {}, seconds=3), (200, {}))
expect("trial", c.state("trial/a"), {**trial, "touches": trial.get("touches", 0) + 1, "limit": 7})
c.stop_all()
c.start_all(compiled_for(CHECKOUT, "Shop.java", 3))
for kind in KINDS:
    expect(kind + " (note)", c.state("cart/" + kind)[kind].get("note"), "fragile")
verdict(not wrong, f"these went wrong: {wrong}")
