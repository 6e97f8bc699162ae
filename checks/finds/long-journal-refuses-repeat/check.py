"""On 0.4.0 a wallet takes 30,000 deposits, and then a payment under a key. After the upgrade its client repeats that call three times,
and each repeat must get 200, as on 0.4.0. CONTROL=1 sends the deposits to another wallet."""

import hooks
from harness import CONTROL, need, verdict

c = hooks.start_on_format_4()
for _ in range(30_000):
    need(c.call(f"wallet/{'other' if CONTROL else 'top-up'}/deposit", {"amount": 0})[0] == 200, "a deposit failed")


def pay():
    return c.call("wallet/top-up/deposit", {"amount": 100}, "payment", seconds=0)[0]


need([pay() for _ in range(2)] == [200, 200], "0.4.0 refused the payment")
hooks.upgrade(c)
statuses = [pay() for _ in range(3)]
balance = c.state("wallet/top-up")["balance"]
verdict((statuses, balance) == ([200] * 3, 100), f"the repeats got {statuses}, and the wallet has {balance}")
