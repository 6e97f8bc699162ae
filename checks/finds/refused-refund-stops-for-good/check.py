"""A bank keeps keys for 10 s, and refuses a refund for 15 s. No attempt is ever in doubt. It fails if the refund is
not made once the bank would take it, even after `skald retry`. With CONTROL=1 the bank refuses for 2 s."""
import time
from harness import BASE, CONTROL, Cluster, javac, serve, until, verdict

REFUSES = 2 if CONTROL else 15
refunds = []


def bank(path, key, body):
    if path == "/refund":
        refunds.append(time.time())
    return (403 if refunds and time.time() < refunds[0] + REFUSES else 200), {}


serve(bank)
c = Cluster("Returns", javac("Returns.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"])
c.saga("sale/s1", {})
time.sleep(REFUSES + 2)
print(c.ask("POST", "/v1/admin/retry/sale/s1", {})[1])
undone = until(lambda: c.saga("sale/s1")["status"] == "compensated", 20)
status, last = c.saga("sale/s1")["status"], refunds[-1] - refunds[0]
verdict(undone, f"the sale is {status}, and its refund was last tried {last:.0f} s after the first attempt")
