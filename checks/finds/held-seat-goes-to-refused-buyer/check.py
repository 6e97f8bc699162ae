"""At the backup, Ann holds each of 12 seats, and never pays. Her holds expire, Bob buys each seat, and Cy is then refused it.
The cluster is restored, the clients repeat Bob's requests and then Cy's, and the operator gives --same-course. Bob's bookings
must complete again. It takes about three minutes. With LATE=1 the refused buyer is Ann, who pays after Bob has bought.
CONTROL=1 takes the backup after the holds have expired."""

import os
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up, lose_and_restore, operate

SEATS = [f"s{n}" for n in range(12)]
REFUSED = "ann" if os.environ.get("LATE") else "cy"


def book(buyer):
    for seat in SEATS:
        c.saga(f"booking/{buyer}-{seat}", {"seat": seat, "buyer": buyer})


def statuses(buyer):
    return [c.saga(f"booking/{buyer}-{seat}")["status"] for seat in SEATS]


def holders():
    return [c.state("seat/" + seat)["holder"] for seat in SEATS]


def pay(buyer):
    for seat in SEATS:
        c.ask("POST", f"/v1/sagas/booking/{buyer}-{seat}/signals/paid", True, {"Idempotency-Key": buyer + seat})


def bob_and_then_another():
    book("bob")
    pay("bob")
    time.sleep(5)
    (pay if REFUSED == "ann" else book)(REFUSED)


def await_expiry():
    need(until(lambda: not any(holders()), 40), "the holds did not expire")


c = Cluster("Seats", javac("Seats.java"), nodes=1, jvm=QUICK_JVM)
book("ann")
need(until(lambda: set(holders()) == {"ann"}, 5), "the seats are not held")
if CONTROL:
    await_expiry()
backup = back_up(c)
need(CONTROL or all(holders()), "the holds expired before the backup had ended")
await_expiry()
bob_and_then_another()
need(until(lambda: set(statuses(REFUSED)) == {"compensated"}, 5), f"the old cluster did not refuse {REFUSED}")
need(set(statuses("bob")) == {"completed"}, "the old cluster did not sell to Bob")

lose_and_restore(c, backup)
time.sleep(3)
bob_and_then_another()
operate(c, "release-calls", "--same-course")
until(lambda: set(statuses("bob")) <= {"completed", "compensated"}, 330, 1)
undone = [seat for seat, status in zip(SEATS, statuses("bob")) if status != "completed"]
print("holders:", holders())
if undone:
    print(c.saga("booking/bob-" + undone[0]))
verdict(not undone, f"{len(undone)} of Bob's {len(SEATS)} completed bookings did not complete again")
