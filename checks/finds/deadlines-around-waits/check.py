"""Plans with a deadline of 6 s have waits before, after and beside a charge that never gets through. A node is killed while they wait.
Each saga must free its item no sooner than its deadline says, and within five seconds of that."""
import time
from harness import BASE, Cluster, javac, until, verdict
from shoppers import each

# A plan, when its signal is sent, and when it should be undone.
CASES = [
    ("after", 10, 16),
    ("after", 0, 6),
    ("before", None, 6),
    ("before", 4, 6),
    ("skipped", None, 6),
    ("continued", None, 16),
    ("continued", 3, 9),
    ("beside", 10, 16),
    ("both", 10, 16),
    ("both", 0, 8),
    ("unheard", None, 10),
]
c = Cluster("Shop", javac("Shop.java"), options=["--app", f"pay=http://127.0.0.1:{BASE}"])


def attempt(case):
    if case is None:
        time.sleep(4.5)
        return c.kill(0)
    plan, signal_at, due = case
    name, began = f"{plan}-{signal_at}", time.time()
    c.saga(f"{plan}/{name}", {})
    if signal_at is not None:
        time.sleep(signal_at)
        c.ask("POST", f"/v1/sagas/{plan}/{name}/signals/a", {})
    until(lambda: c.saga(f"{plan}/{name}")["status"] != "running" and not c.state("stock/" + name)["held"], 25)
    took = time.time() - began
    print(f"{name}: freed after {took:.1f} s; due after {due}\n", end="")
    return None if due - 0.05 <= took < due + 5 else f"{name} took {took:.1f} s, not {due}"


wrong = [fault for fault in each(attempt, CASES + [None], 16) if fault]
verdict(not wrong, f"{len(wrong)} faults {wrong}")
