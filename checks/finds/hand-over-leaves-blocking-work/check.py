"""An action charges through a blocking client, under its key, if a look-up says that the main gateway is up, and otherwise hands over to
a fallback. The gateway applies the charge, loses the answer and goes down. The call must not be handed over while that work is in doubt,
so the card must not be charged twice; a stall is right. CONTROL=1 sends the same request with attempt.http."""
from harness import BASE, CONTROL, Cluster, javac, verdict
from restoring import Provider

provider = Provider()
provider.before = lambda path, key, body: (503 if provider.ledger else 200, {}) if path == "/health" else None
provider.after = lambda path, key, body: (500, {}) if body["by"] == "main" else None
c = Cluster("Shop", javac("Shop.java"), nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
status = c.saga("order/17", {"blocking": not CONTROL}, wait=8)
verdict(len(provider.keys("17")) == 1, f"charged under {provider.keys('17')}; the order is {status}")
