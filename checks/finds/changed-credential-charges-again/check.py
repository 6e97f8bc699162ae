"""A provider keeps keys for each account, and applies charges whose answers are lost. A charge that 0.5.0 began must go on with a renewed
token, and so must one under a declared account. With another account's token none may be repeated, whether it is declared or not.
"""

import os
from collections import Counter
from harness import BASE, CHECKOUT, Cluster, need, serve, until, verdict
from operating import release
from restoring import compiled_for

charges, answering = set(), False


def bank(path, key, body):
    charges.add((path.split("=")[1].split("-")[0], key))
    return (200 if answering else 504), {}


def restart(classes, token):
    c.stop_all()
    c.jvm = ["-Dtoken=" + token]
    c.start_all(classes)


def leave_in_doubt(order):
    global answering
    answering, before = False, len(charges)
    c.saga("checkout/" + order, {"ref": order})
    need(until(lambda: len(charges) > before, 30), "no charge was made")


def status_after(order, classes, token):
    global answering
    c.stop_all()
    answering = True
    restart(classes, token)
    return c.saga("checkout/" + order, {"ref": order}, wait=15)["status"]


serve(bank)
old = os.environ.get("OLD") or release("0.5.0")
undeclared, declared = (compiled_for(CHECKOUT, "Shop.java", build) for build in (1, 2))
options = ["--provider", f"http://127.0.0.1:{BASE}"]
c = Cluster("Shop", compiled_for(old, "Shop.java", 1), nodes=1, options=options, jvm=["-Dtoken=a-1"], checkout=old)
leave_in_doubt("old")
ends = [status_after("old", undeclared, "a-2")]
leave_in_doubt("undeclared")
ends += [status_after("undeclared", undeclared, "b-1"), status_after("undeclared", declared, "a-2")]
leave_in_doubt("declared")
ends += [status_after("declared", declared, "b-1"), status_after("declared", declared, "a-3")]
accounts = Counter(account for account, _ in charges)
verdict(
    accounts == {"a": 3} and ends == ["completed", "running", "completed", "running", "completed"],
    f"three orders were charged at {dict(accounts)}, and were {ends}",
)
