"""Tidewell is backed up, takes 2,000 checkouts, refunds every fiftieth, and is lost. Clients repeat them all, and bring 1,000 new ones.
Nothing may be sent or completed by `release-calls` alone. An operator then settles them all with the manual's bulk commands, from the
provider's records. No card may be charged twice, and just the checkouts whose charges stand may complete. LOST sets how many are lost."""
import json
import os
import time
from harness import BASE, TMP, Cluster, need, until, verdict
from restoring import Provider, back_up, lose_and_restore, operate
from shoppers import each

LOST = int(os.environ.get("LOST", 2000))
lost, new = [f"o{n}" for n in range(LOST)], [f"o{n}" for n in range(LOST, LOST * 3 // 2)]
refunded = set(lost[::50])


def check_out(name, country="GB", wait=0):
    cart = {"customer": "w", "lines": [{"sku": "s", "quantity": 1}], "walletAmount": 1, "cardAmount": 5, "card": "ok"}
    return c.saga(f"checkout/{name}", cart | {"address": {"country": country}}, wait=wait).get("status")


def listed():
    return json.loads(operate(c, "stalled", "--json", "--limit", 100000))["stalled"]


def waiting():
    return sum(row["what"] == "reconcile-decision" for row in listed())


def charges():
    return [(ref, f"id-{n}") for n, (path, ref, _) in enumerate(provider.ledger, 1) if path == "/v1/charges"]


def resolve_all(count):
    """Joins the listed calls with the provider's records."""
    need(until(lambda: sum("call" in row for row in listed()) == count, 60, 1), f"{count} calls are not listed")
    charged = dict(charges())
    with open(TMP + "/outcomes.jsonl", "w") as file:
        for row in (row for row in listed() if "call" in row):
            charge = charged.get(row["body"]["reference"])
            finding = {"applied": True, "result": charge} if charge else {"applied": False, "repeat": True}
            print(json.dumps(row | finding), file=file)
    operate(c, "bulk", "resolve", "--file", TMP + "/outcomes.jsonl", "--yes")


provider = Provider()
c = Cluster(options=["--provider", f"http://127.0.0.1:{BASE}", "--app", "checkoutDeadlineSeconds=120"])
c.call("stock/s/restock", {"quantity": 10**6})
c.call("wallet/w/deposit", {"amount": 10**6})
backup = back_up(c)
# These are refused at their last step here, but their repeats will not be.
ends = each(lambda name: check_out(name, "ZZ" if name in refunded else "GB", 60), lost)
need(ends.count("compensated") == len(refunded), "the lost checkouts did not end as planned")
made = len(provider.ledger)

lose_and_restore(c, backup)
operate(c, "release-calls")
need(set(each(check_out, lost + new)) == {"running"}, "a repeat was refused, or has ended")
time.sleep(3)
if len(provider.ledger) != made:
    verdict(False, "a call was sent with no operator")

began = time.time()
resolve_all(len(lost + new))
if not until(lambda: waiting() == len(lost + new), 60, 1):
    verdict(False, f"only {waiting()} of {len(lost + new)} checkouts wait to complete")
each(lambda name: c.ask("POST", f"/v1/sagas/checkout/{name}/cancel", {}), refunded)
operate(c, "bulk", "dismiss", "--reason", "ready to complete", "--yes")
resolve_all(len(refunded))
need(until(lambda: not c.listing("running"), 60, 1), "checkouts are still running")
took = time.time() - began

completed = {name for name, end in zip(lost + new, each(check_out, lost + new)) if end == "completed"}
faults = ["a wrong checkout completed"] * (completed != set(lost + new) - refunded)
faults += ["a card was not charged once"] * (sorted(ref for ref, _ in charges()) != sorted(lost + new))
faults += ["a refund was made again"] * (len(provider.ledger) != made + len(new))
faults += ["the wallet is wrong"] * (c.state("wallet/w")["spent"] != len(completed))
verdict(not faults, f"{len(lost + new)} held checkouts were settled in {took:.0f} s; faults: {faults}")
