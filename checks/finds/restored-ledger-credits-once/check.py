"""0.5.0 takes one payment before its backup and one after. This build restores that, and does the same in turn. After each restore the
provider resends everything, with the first dates. Each must get 200, and be credited once. OLD may name a built checkout of 0.5.0."""

import os
import time
from harness import CHECKOUT, Cluster, need, verdict
from hooks import compiled, pay
from operating import release
from restoring import back_up, lose_and_restore

old = os.environ.get("OLD") or release("0.5.0")
c = Cluster("Hooks", compiled(old), checkout=old)
created, events, ends = time.time() - 60, [], []


def pay_anew():
    events.append(f"evt_{len(events)}")
    need(pay(c, "top-up", created, events[-1]) == 200, "a payment was not taken")


for checkout in old, CHECKOUT:
    pay_anew()
    backup = back_up(c, checkout=checkout)
    pay_anew()
    lose_and_restore(c, backup, "--classpath", compiled(CHECKOUT))
    answers = {pay(c, "top-up", created, event) for event in events * 2}
    ends.append((answers, c.state("wallet/top-up")["balance"]))
verdict(ends == [({200}, 200), ({200}, 400)], f"the answers and balances were {ends}")
