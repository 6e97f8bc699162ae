"""A step's charge is rejected once, so it spends a voucher in blocking work, which commits and then throws. The next
attempt's charge would succeed. The check fails if both are paid and nothing is listed. CONTROL=1 lets the work return."""
import os
import tempfile
from harness import BASE, CONTROL, TMP, Cluster, javac, need, serve, until, verdict

spent, requests = tempfile.mkdtemp(dir=TMP), []


def answer(path, key, body):
    requests.append(path)
    return 200 if len(requests) > 1 else 403, {}


serve(answer)
options = ["--provider", f"http://127.0.0.1:{BASE}"]
c = Cluster("Orders", javac("Orders.java"), nodes=1, options=options, jvm=["-Dspent=" + spent])
c.saga("order/o1", not CONTROL)
until(lambda: c.saga("order/o1")["status"] == "completed", 10)
need(requests, "the card was never tried")
status, listed = c.saga("order/o1")["status"], len(c.listing("stalled"))
payments = len(os.listdir(spent)) + (requests[1:][-1:] == ["/charges"])
verdict(payments <= 1 or listed, f"the order is {status}, with {payments} payments and {listed} entries listed")
