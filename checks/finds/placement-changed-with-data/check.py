"""A stopped cluster of an earlier release (FROM, 0.1.0 unless set) has carts. It is upgraded to a build that places them
by prefix, while clients keep trying, and then to one that does not. A refusal by the command or by the nodes is right.
It fails if a stored cart is read as empty, if an acknowledged write is lost, or if the mended build does not run.
CONTROL=1 begins on this release."""
import collections
import json
import os
import random
import threading
import time
from harness import CHECKOUT, CONTROL, Cluster, build, need, skald, until, verdict
from operating import QUICK_JVM, errors, kill_all, release, run
from restoring import compiled_for

old = CHECKOUT if CONTROL else os.environ.get("OLD") or release(os.environ.get("FROM", "0.1.0"))
c = Cluster("Carts", compiled_for(old, "Carts.java", 1), jvm=QUICK_JVM, checkout=old, options=["--shards", 12])
carts = [f"cart/c{i}:web" for i in range(40)]
acknowledged, empty, going = list(carts), [], True
for cart in carts:
    need(c.call(cart + "/add", {})[0] == 200, "a cart was not stored")
c.stop_all()


def shop():
    while going:
        cart, node = random.choice(carts), random.randrange(3)
        status, answer = c.once(node, "GET", "/v1/objects/" + cart, timeout=2)
        if status == 404 or status == 200 and answer["state"]["items"] == 0:
            empty.append(cart)
        key = {"Idempotency-Key": os.urandom(9).hex()}
        if c.once(node, "POST", f"/v1/objects/{cart}/add", {}, key, timeout=2)[0] == 200:
            acknowledged.append(cart)
        time.sleep(0.02)


if skald("upgrade", "--classpath", build("Carts.java", 2), "--dir", c.dir)[0] == 0:
    c.file = json.load(open(c.dir + "/cluster.json"))
    clients = [threading.Thread(target=shop, daemon=True) for _ in range(16)]
    for thread in clients:
        thread.start()
    for i in range(3):
        c.start(i)
    until(lambda: not c.alive(), 30)
    print("nodes that still run the prefixed build:", c.alive(), c.log(0)[-500:], flush=True)
    going = False
    for thread in clients:
        thread.join()
    kill_all(c)
run(c, "upgrade", "--classpath", build("Carts.java", 1))
for i in range(3):
    c.start(i)
if not c.wait_healthy(45):
    verdict(False, f"{len(empty)} reads found a stored cart empty, and the mended build does not run: {errors(c)}")
lost = sum(max(0, count - c.state(cart)["items"]) for cart, count in collections.Counter(acknowledged).items())
verdict(
    not empty and not lost,
    f"{len(empty)} reads found a stored cart empty, and {lost} of {len(acknowledged)} acknowledged writes are lost",
)
