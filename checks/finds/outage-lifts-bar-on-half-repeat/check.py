"""A saga's step charges a card, and hands over to an action that is refused for good. Told to finish the call or undo
it, an operator refunds the charge. Meanwhile the service gives a repeat 503. The operator resolves the call with
--not-applied --new-key. The check fails if the saga then completes with no charge standing. The command may be refused.
With CONTROL=1 there is no 503."""
import time
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict
from restoring import resolve, stalled_calls

charges, refunded, cards, repeats = set(), set(), {}, []


def answer(path, key, body):
    if path == "/cards" and refunded and cards.get(key) == 402:
        repeats.append(key)
        return (402 if CONTROL else 503), "no"
    if path == "/cards":
        return cards.setdefault(key, 200 if refunded else 402), "card"
    if path == "/charges":
        charges.add(key)
    else:
        refunded.update(charges)
    return 200, key


serve(answer)
classes = javac("../new-key-repeats-only-successor/Gifts.java")
c = Cluster("Gifts", classes, nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"])
c.saga("gift/g1", "ann")
rows = until(lambda: stalled_calls(c), 20)
need(rows and charges and cards, "the call did not stall")
refunded.update(charges)
need(until(lambda: repeats, 60), "the call was not repeated")
time.sleep(0.5)
rc, said = resolve(c, rows[0], "--not-applied", "--new-key")
print(said)
until(lambda: c.saga("gift/g1")["status"] in ("completed", "compensated"), 10)
status, standing = c.saga("gift/g1")["status"], len(charges - refunded)
verdict(
    standing == (status == "completed"),
    f"resolve exited with {rc}, and the saga is {status} with {standing} charges standing",
)
