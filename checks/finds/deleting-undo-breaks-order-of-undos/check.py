"""Saga a opens the hall. Saga b puts a deposit there, and then opens the attic, where saga c puts one. Then b is
cancelled, and its undo waits to delete the attic. Then a is cancelled. It fails if b's deposit is returned while its
later step still stands. With CONTROL=1, a is not cancelled."""
from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Rooms", javac("Rooms.java"), nodes=1)
for saga, deposit, room in (("a", "", "hall"), ("b", "hall", "attic"), ("c", "attic", "")):
    c.saga(f"rent/{saga}", {"deposit": deposit, "open": room})
    need(until(lambda: c.saga(f"rent/{saga}").get("step") == "confirm", 10), f"{saga} does not wait")
c.ask("POST", "/v1/sagas/rent/b/cancel")
until(lambda: c.saga("rent/b").get("stalled"), 5)
if not CONTROL:
    c.ask("POST", "/v1/sagas/rent/a/cancel")
early = until(lambda: c.state("room/hall")["deposits"] == 0 and c.state("room/attic")["open"], 5)
verdict(not early, f"b is {c.saga('rent/b')}, the hall {c.state('room/hall')} and the attic {c.state('room/attic')}")
