"""A saga's step charges two cards at once. One is declined. The other is charged, but its first answer is 200
"processing", for which the reader throws RetryLater. The check fails if the saga ends compensated and unlisted with
that card still charged. CONTROL=1 gives 503 as that first answer."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict

asked, charged = set(), set()


def answer(path, key, card):
    is_repeat = card in asked
    asked.add(card)
    if card == "ann":
        return 402, {}
    (charged.add if path == "/charges" else charged.discard)(card)
    return (200, "succeeded") if is_repeat else (503 if CONTROL else 200, "processing")


serve(answer)
c = Cluster("Bills", javac("Bills.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"])
c.saga("bill/b1", "table 4")
until(lambda: c.saga("bill/b1")["status"] == "compensated", 10)
need(len(asked) == 2, f"the service was asked only for {asked}")
status, listed = c.saga("bill/b1")["status"], len(c.listing("stalled"))
verdict(
    status != "compensated" or listed or not charged,
    f"the bill is {status}, with {len(charged)} cards charged and {listed} entries listed",
)
