"""A booking waits for a signal when the backup is taken, and then gets it and completes. The cluster is restored, and
its calls released. The client repeats the signal six minutes later, before `end-recovery`. Fails if the booking has timed
out by then. It takes seven minutes. With CONTROL=1 the application declares a service, which it never calls."""

import time

from harness import CONTROL, Cluster, build, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up, lose_and_restore, operate


def status():
    return c.saga("book/b1")["status"]


def pay():
    return c.ask("POST", "/v1/sagas/book/b1/signals/paid", {"cents": 500})[0]


c = Cluster("Desk", build("Desk.java", 2 if CONTROL else 1), nodes=1, jvm=QUICK_JVM)
c.saga("book/b1", {"show": "s"})
need(until(lambda: c.state("show/s") == {"held": 1}, 10), "no seat is held")
backup = back_up(c)
need(pay() == 200 and until(lambda: status() == "completed", 10), "the booking did not complete")

lose_and_restore(c, backup)
operate(c, "release-calls")
released = time.time()
until(lambda: status() != "running", 360, 2)
waited, before = time.time() - released, status()
answer = pay()
listed = len(c.listing("stalled"))
verdict(
    answer == 200,
    f"{waited:.0f} s after release-calls the booking is {before}, the repeated signal gets {answer}, "
    f"and the list of stalled work has {listed} entries",
)
