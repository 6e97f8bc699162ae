"""A cluster goes from 0.4.0 to 0.5.0, and on to this build a moment later. A new payment must be credited. The repeats of those that
the two releases took must have no effect. OLD may name a built checkout of 0.4.0, and LAST one of 0.5.0."""

import os
import time
from harness import CHECKOUT, need, verdict
from hooks import compiled, pay, start_on_format_4
from operating import await_format, kill_all, release, run

c = start_on_format_4()
last = os.environ.get("LAST") or release("0.5.0")
payments = []


def pay_anew():
    time.sleep(3)
    payments.append((f"evt_{len(payments)}", time.time()))
    return repeat(*payments[-1])


def repeat(event, created):
    return pay(c, "top-up", created, event)


def upgrade(checkout, new_format):
    run(c, "upgrade", "--classpath", compiled(checkout), checkout=checkout)
    kill_all(c)
    c.start_all()
    await_format(c, new_format)


need(pay_anew() == 200, "0.4.0 did not deliver")
upgrade(last, 5)
need(pay_anew() == 200, "0.5.0 did not deliver")
upgrade(CHECKOUT, 6)
new = pay_anew()
repeats = [repeat(*payment) for payment in payments]
balance = c.state("wallet/top-up")["balance"]
verdict(
    (new, repeats, balance) == (200, [409, 200, 200], 300),
    f"the new payment got {new}, the repeats got {repeats}, and three payments of 100 left {balance}",
)
