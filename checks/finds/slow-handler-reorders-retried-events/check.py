"""A sold-out show refuses nine customers' bookings, one after another, in a handler that takes 20 ms. Three seats are
added, and an operator retries the refused events. It fails unless the first three customers get the seats.
With CONTROL=1 the handler is quick."""
from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Seats", javac("Seats.java"), nodes=1)
customers = ["zoe", "max", "uma", "bob", "kim", "ada", "tom", "eve", "ian"]
for count, customer in enumerate(customers, 1):
    c.call(f"customer/{customer}/ask", {"millis": 0 if CONTROL else 20})
    need(until(lambda: len(c.listing("stalled")) == count, 10), "a booking was not refused")
c.call("show/gala/open", {"seats": 3})
need(c.ask("POST", "/v1/admin/retry/show/gala")[0] == 200, "the retry failed")
need(until(lambda: c.state("show/gala")["free"] == 0, 10), "the seats were not taken")
seated = c.state("show/gala")["seated"].split()
verdict(seated == customers[:3], f"the first to be refused were {customers[:3]}, and the seats went to {seated}")
