"""An order of 500 items completes. The next build's constructor refuses inputs of over 100. A new order then waits for
its review. Fails unless the index by awaited signal finds it within 30 s. The index by customer goes by stored
values, so it must find both orders, with nothing listed as stalled, and only the new one once the other is purged.
With CONTROL=1 the ended order had 50 items."""

from harness import CONTROL, Cluster, build, need, until, verdict
from operating import QUICK_JVM


def found():
    queries = ("ofCustomer?value=ada", "ofCustomer?value=bob", "waiting?value=review")
    answers = [c.ask("GET", "/v1/indexes/order/" + query) for query in queries]
    return [[row["id"] for row in page["sagas"]] if status == 200 else status for status, page in answers]


c = Cluster("Orders", build("Orders.java", 1), nodes=1, jvm=QUICK_JVM)
need(until(lambda: found() == [[], [], []], 30), "the indexes were not filled")
c.saga("order/old", {"customer": "ada", "quantity": 50 if CONTROL else 500})
need(c.ask("POST", "/v1/sagas/order/old/signals/review")[1]["status"] == "completed", "the first order did not end")
c.stop_all()
c.start_all(build("Orders.java", 2))
c.saga("order/new", {"customer": "bob", "quantity": 1})
expected = [["old"], ["new"], ["new"]]
until(lambda: found() == expected, 30, 0.5)
first, listed = found(), [row["key"] for row in c.listing("stalled")]
need(c.ask("POST", "/v1/admin/purge/order/old")[0] == 200, "the purge failed")
mended = until(lambda: found() == [[], ["new"], ["new"]], 30, 0.5)
verdict(
    first == expected and not listed and mended,
    f"after the deploy, the look-ups by customer and by signal gave {first}, with {listed} listed; after a purge {found()}",
)
