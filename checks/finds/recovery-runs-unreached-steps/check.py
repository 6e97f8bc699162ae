"""A booking's first step refuses more than ten seats, and its second makes a call for each seat. During a recovery,
twelve bookings ask for a billion seats, while sound ones come ten times a second. The twelve must be refused as at any
other time: no node may stop, nothing may be quarantined, and every sound booking must complete.
CONTROL=1 ends the recovery first."""
import collections
import time
from harness import BASE, CONTROL, Cluster, Offer, javac, need, verdict
from restoring import Provider, back_up, lose_and_restore, operate

Provider()
c = Cluster("Shop", javac("Shop.java"), nodes=1, options=["--app", f"tickets=http://127.0.0.1:{BASE}"])
lose_and_restore(c, back_up(c), "--nodes", 3, "--memory", "768MiB", "--loops", 1)
operate(c, "release-calls", "--same-course")
if CONTROL:
    operate(c, "end-recovery")


def book(name, seats):
    status, body = c.ask("PUT", "/v1/sagas/booking/" + name, {"seats": seats}, {"Prefer": "wait=20"}, 20, 25)
    return body.get("status") if status in (200, 201, 202) else status


need(book("first", 2) == "completed", "a sound booking did not complete")
load = Offer(10, lambda n: book(f"sound{n}", 2))
time.sleep(2)
refused = collections.Counter(book(f"huge{n}", 10**9) for n in range(12) if len(c.alive()) > 1)
time.sleep(3)
rows = load.stop()
ends = collections.Counter(end for _, _, end in rows)
stopped = c.n - len(c.alive())
quarantined = 0 if stopped > 1 else sum(row["what"] == "handler" for row in c.listing("stalled"))
print("Afterwards:", collections.Counter(str(c.saga(f"booking/huge{n}")) for n in range(12) if stopped < 2))
verdict(
    not (stopped or quarantined) and set(ends) == {"completed"} and set(refused) == {"compensated"},
    f"{quarantined} sagas are quarantined and {stopped} nodes stopped; the huge are {dict(refused)}, "
    f"and the sound {dict(ends)}, of which the slowest took {max(row[1] for row in rows):.1f} s",
)
