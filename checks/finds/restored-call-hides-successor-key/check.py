"""An order is charged after a backup, by a step that looks the customer up and hands over. The cluster is restored once the key is too old,
and the order is repeated, so its call is listed. The operator does as its reason says: she searches the provider's ledger for
its keys, even as prefixes, or by what it does if it says so. The card must not be charged twice. CONTROL=1: she searches by what it does."""
import time
from harness import BASE, CONTROL, Cluster, javac, need, until, verdict
from restoring import Provider, back_up, lose_and_restore, operate, resolve, stalled_calls

provider = Provider(lifetime=10)
provider.before = lambda path, key, body: (200, {"id": "ada"}) if path == "/customer" else None
c = Cluster("Billing", javac("Billing.java"), nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
backup = back_up(c)
need(c.saga("order/17", {}, wait=20).get("status") == "completed", "the order did not complete")
time.sleep(10)

lose_and_restore(c, backup)
operate(c, "release-calls", "--same-course")
c.saga("order/17", {})
listed = until(lambda: stalled_calls(c), 20)
need(listed, "the call was not listed")
row, first = listed[0], provider.keys("17")[0]
print(f"listed as {row['call']}: {row['reason']}")
found = CONTROL or "what it does" in row["reason"] or first.startswith(row["call"]) or first in row["reason"]
print(resolve(c, row, *(["--applied", "--result", '"id-1"'] if found else ["--not-applied", "--repeat"]))[1])
until(lambda: c.saga("order/17")["status"] == "completed", 10)
verdict(
    len(provider.keys("17")) == 1,
    f"the operator was shown {row['call']}; the card was charged under {provider.keys('17')}",
)
