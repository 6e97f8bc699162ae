"""A saga's step spends a voucher in blocking work, unless a look-up shows that it has, and then charges a card, which
is declined. Skald rightly rejects the first attempt's refusal. The second attempt skips the work. The check fails if
the saga ends compensated and unlisted with the voucher still spent. CONTROL=1 does the work in every attempt."""
import os
import tempfile
from harness import BASE, CONTROL, TMP, Cluster, javac, need, serve, until, verdict

spent, charges = tempfile.mkdtemp(dir=TMP), []


def answer(path, key, body):
    if path == "/is-spent":
        return 200, body["voucher"] in os.listdir(spent)
    charges.append(key)
    return 402, {}


serve(answer)
options = ["--provider", f"http://127.0.0.1:{BASE}"]
c = Cluster("Orders", javac("Orders.java"), nodes=1, options=options, jvm=["-Dspent=" + spent])
c.saga("order/o1", not CONTROL)
until(lambda: c.saga("order/o1")["status"] == "compensated", 10)
need(charges, "the card was never tried")
status, listed, vouchers = c.saga("order/o1")["status"], len(c.listing("stalled")), len(os.listdir(spent))
verdict(
    status != "compensated" or listed or not vouchers,
    f"the order is {status}, with {vouchers} vouchers spent and {listed} entries listed, after {len(charges)} attempts",
)
