"""A saga's step charges a card, and hands over to an action that is refused for good. An operator refunds the charge,
so that the call as a whole is not applied, and resolves it with --not-applied --new-key. The check fails if the saga
then completes with no charge standing. The command may be refused. CONTROL=1 resolves with --not-applied --undone."""
import re
from harness import BASE, CONTROL, Cluster, javac, need, serve, skald, until, verdict

charges, refunded, cards = set(), set(), {}


def answer(path, key, body):
    if path == "/cards":
        return cards.setdefault(key, 200 if refunded else 402), "card"
    if path == "/charges":
        charges.add(key)
    else:
        refunded.update(charges)
    return 200, key


serve(answer)
c = Cluster("Gifts", javac("Gifts.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"])
c.saga("gift/g1", "ann")
rows = until(lambda: [row for row in c.listing("stalled") if "call" in row], 20)
need(rows and charges and cards, "the call did not stall")
refunded.update(charges)
choice = "--undone" if CONTROL else "--new-key"
command = ["resolve", "gift/g1", rows[0]["call"], "--dir", c.dir, "--not-applied", choice]
rc, said = skald(*command)
if attempt := re.search(r"--after-attempt \d+", said):
    rc, said = skald(*command, *attempt[0].split())
print(said)
until(lambda: c.saga("gift/g1")["status"] in ("completed", "compensated"), 10)
status, standing = c.saga("gift/g1")["status"], len(charges - refunded)
verdict(
    standing == (status == "completed"),
    f"resolve exited with {rc}, and the saga is {status} with {standing} charges standing",
)
