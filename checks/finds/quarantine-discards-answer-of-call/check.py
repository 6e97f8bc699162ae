"""A bank declines an account's charge after 3 s. Meanwhile a slow query has the account quarantined, which an operator
then lifts. It fails if the callback does not hear of the decline. With CONTROL=1 the slow query is another account's."""
import time
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict

attempts = []


def bank(path, key, body):
    attempts.append(key)
    time.sleep(3 if len(attempts) == 1 else 0)
    return 402, {}


serve(bank)
c = Cluster("Billing", javac("Billing.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"])
slow = "account/bob" if CONTROL else "account/ada"
c.call("account/ada/bill", {})
need(until(lambda: attempts, 10), "the charge did not reach the bank")
c.once(0, "POST", f"/v1/objects/{slow}/report", {"millis": 5000})
time.sleep(6)
need(c.ask("POST", f"/v1/admin/retry/{slow}")[0] == 200, "the retry failed")
heard = until(lambda: c.state("account/ada") == {"outcome": "declined"}, 25, 0.5)
stalled = [row["reason"] for row in c.listing("stalled")]
verdict(heard, f"after {len(attempts)} attempts the account is {c.state('account/ada')}; stalled: {stalled}")
