"""An object refuses one sender's events 1 to 20, in a handler that takes 20 ms. It is opened, an operator retries them, and once the
retry has got 200 the sender sends 21 to 25. Fails unless the object applies them in that order. With CONTROL=1 the handler is quick."""
from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Books", javac("Books.java"), nodes=1)


def send(count):
    for _ in range(count):
        need(c.call("customer/ada/send", {"millis": 0 if CONTROL else 20})[0] == 200, "an event was not sent")


def lines():
    return [int(line) for line in c.state("book/main")["lines"].split()]


send(20)
need(until(lambda: len(c.listing("stalled")) == 20, 30), "not all were refused")
c.call("book/main/open", {})
need(c.ask("POST", "/v1/admin/retry/book/main")[0] == 200, "the retry failed")
need(not c.listing("stalled"), "the retry left some out")
send(5)
need(until(lambda: len(lines()) == 25, 30), "not all were applied")
verdict(lines() == sorted(lines()), f"one sender's events were applied in the order {lines()}")
