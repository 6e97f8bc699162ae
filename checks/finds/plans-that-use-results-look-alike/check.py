"""Plan 1 pays at one provider and plan 2 at another, in a step of the same name, whose amount is an earlier step's
result. A backup is taken while sagas are routed to plan 1. The route is cleared, and five bills are paid. The cluster
is restored with the same code and settings, and the client repeats the bills under their ids. None may be paid at both
providers. With CONTROL=1 the amount comes from the saga's input."""
import time
from harness import BASE, CONTROL, Cluster, javac, need, verdict
from restoring import Provider, back_up, lose_and_restore, operate

cards, bank, bills = Provider(), Provider(port=BASE + 1), [f"b{n}" for n in range(5)]
hosts = ["--app", f"cards=http://127.0.0.1:{BASE}", "--app", f"bank=http://127.0.0.1:{BASE + 1}"]
c = Cluster("Shop", javac("Shop.java"), nodes=1, options=hosts)


def pay():
    bill = {"items": 1, "cents": 100 if CONTROL else 0}
    return {c.saga("bill/" + name, bill, wait=3).get("status") for name in bills}


operate(c, "route", "bill", "--plan", 1)
backup = back_up(c)
operate(c, "route", "bill", "--clear")
time.sleep(2)
need(pay() == {"completed"} and len(bank.ledger) == 5 and not cards.ledger, "the bills were not paid at the bank")

lose_and_restore(c, backup)
operate(c, "release-calls", "--same-course")
time.sleep(3)  # The node has heard from the directory by now.
ends = pay()
twice = [name for name in bills if cards.keys(name) and bank.keys(name)]
listed = len(c.listing("stalled"))
if twice:
    operate(c, "end-recovery")
    print("After end-recovery:", c.listing("stalled")[:1], cards.ledger[:1], bank.ledger[:1])
verdict(not twice, f"{len(twice)} of 5 bills were paid at both providers; they are {ends}, and {listed} were listed")
