"""Calls of steps with fallbacks stay in doubt, before and after the point of no return, through a restart of every node.
An operator then resolves half as applied, and half as not. It fails if a later try begins before that or after a call
that was applied, or if a saga does not complete."""
import collections
import time
from harness import BASE, Cluster, javac, need, serve, until, verdict
from restoring import resolve, stalled_calls
from works import restart

DOUBTED = ["yes1/fee", "no1/fee", "yes2/payout", "no2/payout"]
keys = collections.defaultdict(dict)


def bank(route, key, body):
    number = keys[body["ref"]].setdefault(key, len(keys[body["ref"]]))
    return (500 if body["ref"] in DOUBTED and number == 0 else 200), {"ref": key}


serve(bank)
classes = javac("../tries-through-faults/Dunning.java")
c = Cluster("Dunning", classes, options=["--provider", f"http://127.0.0.1:{BASE}"])
sagas = ["bill/" + ref.split("/")[0] for ref in DOUBTED]
for saga in sagas:
    c.saga(saga, {"funded": False, "waits": False, "fails": False})
time.sleep(3)
restart(c, 0, 1, 2)
need(until(lambda: len(stalled_calls(c)) == 4, 60, 1), "the calls were not listed")
before = [len(keys[ref]) for ref in DOUBTED]
for row in stalled_calls(c):
    rc, said = resolve(c, row, *(["--applied", "--result", '"x"'] if "yes" in row["key"] else ["--not-applied"]))
    need(rc == 0, said)
ended = until(lambda: all(c.saga(saga)["status"] == "completed" for saga in sagas), 20)
after = [len(keys[ref]) for ref in DOUBTED]
verdict(ended and before == [1] * 4 and after == [1, 2, 1, 2], f"tries were {before}, and then {after}; ended: {ended}")
