"""A charge keeps getting 500. An operator stops it with `resolve --not-applied`, looks again, and rightly finds nothing. The
provider mends, and `skald bulk retry` is run, as the runbook says. The charge is applied, and hands over to an action that
can't connect to its host. The operator's `--not-applied --after-attempt N` is now out of date, and must not be recorded.
It fails if the saga is undone with its card charged. CONTROL=1: the applied charge's answer is lost, so it does not hand over."""
import re
from harness import BASE, CONTROL, Cluster, javac, need, serve, skald, until, verdict
from operating import QUICK_JVM, run
from restoring import stalled_calls

ledger, mended, all_well = set(), False, False


def provider(path, key, body):
    if mended:
        ledger.add((path, key))
    return (200, {"id": "ch_1"}) if all_well or mended and not CONTROL else (500, {})


serve(provider)
hosts = ["--app", f"api=http://127.0.0.1:{BASE}", "--app", f"books=http://127.0.0.1:{BASE + 1}"]
c = Cluster("Shop", javac("Shop.java"), options=hosts, jvm=QUICK_JVM)
c.saga("buy/17", {})
listed = until(lambda: stalled_calls(c), 30)
need(listed, "the charge is not listed")


def not_applied(*more):
    return skald("resolve", "buy/17", listed[0]["call"], "--not-applied", *more, "--dir", c.dir)


stopped = until(lambda: re.search(r"--after-attempt (\d+)", not_applied()[1]), 30)
need(stopped and not ledger, "the charge was not stopped")

mended = True
run(c, "bulk", "retry", "--reason", "500", "--yes")
step = "" if CONTROL else "handed over"
need(until(lambda: ledger and any(step in row["reason"] for row in stalled_calls(c)), 30), "it is not listed again")
print(stalled_calls(c))
code, said = not_applied("--after-attempt", stopped[1])
print(stopped[0], "exits with", code, said)

all_well = True
serve(lambda *request: (200, {"id": "ch_1"}), port=BASE + 1)
run(c, "retry", "buy/17")
until(lambda: c.saga("buy/17")["status"] in ("completed", "compensated"), 30)
saga, effects = c.saga("buy/17"), sorted(path for path, key in ledger)
verdict(
    saga["status"] != "compensated" or effects == ["/charge", "/refund"],
    f"the saga is {saga}, the provider has {effects}, and {len(stalled_calls(c))} calls are listed",
)
