"""As ledger-through-restores, but the cluster begins on release 0.3.0, and is killed with calls in doubt. STORY is one of:
upgrade (then a restore of the upgraded cluster), restore (of 0.3.0's backup, then of the recovering cluster), back (an upgrade, then a
restore of 0.3.0's backup), and inherit (0.3.0 restores, and is upgraded while it recovers). OLD may name a built checkout of 0.3.0.
"""

import json
import os
import random
import time
from harness import CHECKOUT, Cluster
from restoring import back_up, compiled_for, earlier_release, lose_and_restore, operate
from market import Market

STORY = os.environ.get("STORY") or random.choice(["upgrade", "restore", "back", "inherit"])
SOURCE = "../ledger-through-restores/Market.java"
old, classes = earlier_release("2f0a96ce"), compiled_for(CHECKOUT, SOURCE, 3)
old_classes = compiled_for(old, SOURCE, 3)
market = Market(Cluster("Market", old_classes, options=Market.OPTIONS, checkout=old))
c = market.cluster
print(STORY, flush=True)


def upgrade():
    market.stop()
    for i in c.alive():
        c.kill(i)
    operate(c, "upgrade", "--classpath", classes)
    c.file = json.load(open(c.dir + "/cluster.json"))
    c.start_all()


def restore(backup, *options, **where):
    market.stop()
    lose_and_restore(c, backup, *options, **where)
    market.repeat_all()


market.begin()
time.sleep(4)
backup = back_up(c, checkout=old)
market.upset()
if STORY == "inherit":
    restore(backup, checkout=old)
    if market.dice.random() < 0.5:
        operate(c, "release-calls", checkout=old)
    upgrade()
elif STORY == "restore":
    restore(backup, "--classpath", classes)
else:
    upgrade()
    if STORY == "back":
        restore(backup, "--classpath", classes)
operate(c, "release-calls", "--same-course", "--despite-changes")
market.begin()
backup = back_up(c)
market.upset()
market.settle()
restore(backup)
operate(c, "release-calls", "--same-course", "--despite-changes")
market.settle()
market.audit()
