"""Two charged sales wait for approval in a backup. One is then cancelled, and its approval comes too late. The other is
approved, and its cancel comes too late. After a restore the client repeats all that, and then calls are released, as the
checklist says. Both end as before, and the ledger is right. No entry may then tell the operator that a call stands which
has been refunded, or the reverse. CONTROL=1 releases calls first, and lets each sale end before what comes too late."""
from harness import BASE, CONTROL, Cluster, javac, need, until, verdict
from restoring import Provider, back_up, lose_and_restore, operate

provider, ENDS = Provider(), {"undone": "compensated", "sold": "completed"}
c = Cluster("Shop", javac("Shop.java"), nodes=1, options=["--app", f"cards=http://127.0.0.1:{BASE}"])


def approve(name):
    return c.ask("POST", f"/v1/sagas/sale/{name}/signals/approved", {"by": "ada"})[0]


def cancel(name):
    return c.ask("POST", f"/v1/sagas/sale/{name}/cancel")[0]


def finish():
    need(until(lambda: all(c.saga("sale/" + name)["status"] == ENDS[name] for name in ENDS), 30), "no end")


def decide(wait):
    need(cancel("undone") < 300 and approve("sold") < 300, "a sale was not decided")
    if wait:
        finish()
    else:  # Calls are still held, so the approved sale decides only once an operator allows it.
        need(until(lambda: c.saga("sale/sold").get("stalled"), 10), "the sale does not wait")
        operate(c, "dismiss", "sale/sold", "reconcile-decision")
    need(approve("undone") == 409 and cancel("sold") == 409, "nothing came too late")


def in_effect(key):
    return sum(-1 if path == "/refund" else 1 for path, _, used in provider.ledger if used.startswith(key)) == 1


for name in ENDS:
    c.saga("sale/" + name, {"cents": 100}, wait=2)
need(len(provider.ledger) == 4, "the sales were not charged")
backup = back_up(c)
decide(True)

lose_and_restore(c, backup)
if CONTROL:
    operate(c, "release-calls", "--same-course")
decide(CONTROL)
operate(c, "release-calls", "--same-course")
finish()
operate(c, "end-recovery")
need(len(provider.ledger) == 7, f"the ledger is {provider.ledger}")
wrong = [
    f"{row['what']} of {row['key']} ({row['status']}) says of {call['step']} that stands is {call['stands']}"
    for row in c.listing("stalled")
    for call in row.get("body", {}).get("calls", [])
    if "key" in call and "stands" in call and call["stands"] != in_effect(call["key"])
]
verdict(not wrong, f"{len(wrong)} entries would have an operator spoil a right ledger: {wrong}")
