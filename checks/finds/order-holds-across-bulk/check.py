"""Objects send events, starts, signals and cancels from live turns, wide turns and schedules. Release 0.3.0 is killed
with a backlog of them and upgraded, and the load goes on through splits, a kill and a pause. It fails if any of those
messages, or a saga's steps or undos, are lost, repeated or out of order."""
import random
import time
from harness import CHECKOUT, Cluster, Offer, until, verdict
from operating import QUICK_JVM, errors, kill_all, release, run
from restoring import compiled_for
from works import pause, restart, split_any

POSTS = [f"post/p{i}" for i in range(12)]


def send(_):
    sizes = {"events": [0, 3, 3, 40, 600], "sagas": [1, 1, 1, 30], "later": [0, 0, 1, 1500]}
    c.call(random.choice(POSTS) + "/send", {name: random.choice(each) for name, each in sizes.items()}, seconds=0)


def total(field):
    return sum(c.state(post)[field] for post in POSTS)


old, new = release("0.3.0"), compiled_for(CHECKOUT, "Caller.java", 1)
c = Cluster("Caller", compiled_for(old, "Caller.java", 1), jvm=QUICK_JVM, checkout=old)
load = Offer(60, send, 60)
time.sleep(5)
split_any(c)
time.sleep(2)
for post in POSTS:
    c.call(post + "/send", {"events": 3000, "sagas": 500, "later": 0}, seconds=0)
kill_all(c)
run(c, "upgrade", "--classpath", new)
c.start_all()
for node in range(2):
    split_any(c)
    time.sleep(2)
    restart(c, node)
    c.wait_healthy(30)
    split_any(c)
    pause(c, 2, 3)
load.stop()
ended = until(lambda: total("open") == 0 and len(c.listing("running")) == len(POSTS), 70, 1)
faults = [fault for post in POSTS if (fault := c.state(post)["fault"])] + c.listing("stalled")[:3] + errors(c)[:3]
verdict(ended and not faults, f"of {total('sent')} messages, {total('open')} are left; faults: {faults}")
