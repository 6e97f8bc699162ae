"""A cluster goes from 0.4.0 to 0.5.0, and on to this build a moment later. 0.4.0 took events that were dated ahead, so a new payment
must wait for drainedWebhook, and then be credited. The repeats of those that
the two releases took must have no effect. OLD may name a built checkout of 0.4.0, and LAST one of 0.5.0."""

import os
import tempfile
import time
from pathlib import Path
from harness import CHECKOUT, HERE, TMP, javac, need, until, verdict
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
    kill_all(c)
    run(c, "upgrade", "--classpath", compiled(checkout), checkout=checkout)
    c.start_all()
    await_format(c, new_format)


need(pay_anew() == 200, "0.4.0 did not deliver")
upgrade(last, 5)
need(pay_anew() == 200, "0.5.0 did not deliver")
upgrade(CHECKOUT, 7)
undeclared = pay_anew()
declared = Path(tempfile.mkdtemp(dir=TMP), "Hooks.java")
drained = f'Hooks::paid).drainedWebhook("stripe", Instant.ofEpochSecond({int(payments[0][1])}L))'
declared.write_text(Path(HERE, "../Hooks.java").read_text().replace("Hooks::paid)", drained))
kill_all(c)
c.start_all(javac(str(declared), "../Till.java"))
until(lambda: repeat(*payments[-1]) not in (429, 503), 20)
new = repeat(*payments[-1])
repeats = [repeat(*payment) for payment in payments]
balance = c.state("wallet/top-up")["balance"]
verdict(
    (undeclared, new, repeats, balance) == (409, 200, [409, 200, 200], 300),
    f"the new payment got {undeclared} and then {new}, the repeats got {repeats}, and three of 100 left {balance}",
)
