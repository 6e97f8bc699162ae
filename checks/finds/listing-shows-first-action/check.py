"""During a recovery a step registers a customer, and hands over to a charge, which is listed for an operator to look up by what it does.
The list must show that charge. If it shows only the registration, which was applied, she records a charge that nobody made."""
from harness import BASE, Cluster, javac, until, verdict
from restoring import Provider, back_up, lose_and_restore, operate, stalled_calls

provider = Provider()
c = Cluster("Billing", javac("Billing.java"), nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
lose_and_restore(c, back_up(c))
operate(c, "release-calls", "--same-course")
c.saga("order/17", {})
until(lambda: stalled_calls(c) or provider.keys("invoice-of-17"), 20)
shown = operate(c, "stalled")
verdict(provider.keys("invoice-of-17") or "invoice-of-17" in shown, f"applied: {provider.ledger}; shown: {shown!r}")
