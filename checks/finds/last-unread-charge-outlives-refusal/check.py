"""A step charges two cards at once, with no readers. The first is declined, and the second charged. It fails if the
saga is compensated while a charge stands and nothing is listed. With CONTROL=1 the second is the one declined."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, verdict

applied = set()


def bank(path, key, body):
    if path == ("/second" if CONTROL else "/first"):
        return 402, {}
    applied.add(path)
    return 200, {}


serve(bank)
c = Cluster("Shop", javac("Shop.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"])
status = c.saga("checkout/c1", {}, wait=8)["status"]
need(applied, "no card was charged")
listed = len(c.listing("stalled"))
verdict("/refund" in applied or listed > 0, f"the saga is {status}: the bank applied {applied}, {listed} listed")
