"""Carts that are placed by whole key are restored with --force onto a build that places them by prefix, while clients keep
trying. With SWAP=1 the restore is plain, and the nodes are started on that build by mistake. A refusal by the command or
by the nodes is right. It fails if a stored cart is read as empty, or an acknowledged write is lost."""
import collections
import os
import random
import threading
import time
from harness import CHECKOUT, Cluster, need, until, verdict
from operating import QUICK_JVM, kill_all, restore, run
from restoring import back_up, compiled_for

SOURCE, SWAP = "../placement-changed-with-data/Carts.java", os.environ.get("SWAP")
whole, prefixed = compiled_for(CHECKOUT, SOURCE, 1), compiled_for(CHECKOUT, SOURCE, 2)
c = Cluster("Carts", whole, jvm=QUICK_JVM, options=["--shards", 12])
carts = [f"cart/c{i}:web" for i in range(40)]
acknowledged, empty, going = list(carts), [], True
for cart in carts:
    need(c.call(cart + "/add", {})[0] == 200, "a cart was not stored")
backup = back_up(c)
c.stop_all()
forced = [] if SWAP else ["--classpath", prefixed, "--force"]
rc, said = restore(c, "--from", backup, "--memory", "768MiB", "--loops", 1, *forced)
if rc:
    verdict("by prefix" in said and "With --force" not in said, said)


def shop():
    while going:
        cart, node = random.choice(carts), random.randrange(3)
        if random.random() < 0.5:
            status, answer = c.once(node, "GET", "/v1/objects/" + cart, timeout=5)
            if status == 404 or status == 200 and answer["state"]["items"] == 0:
                empty.append(cart)
        elif c.once(node, "POST", f"/v1/objects/{cart}/add", {}, timeout=5)[0] == 200:
            acknowledged.append(cart)
        time.sleep(0.02)


clients = [threading.Thread(target=shop, daemon=True) for _ in range(32)]
for thread in clients:
    thread.start()
for i in range(3):
    c.start(i, prefixed if SWAP else None)
until(lambda: len(c.alive()) < 2, 35)
going = False
for thread in clients:
    thread.join()
kill_all(c)
run(c, "upgrade", "--classpath", whole)
c.start_all()
lost = sum(max(0, count - c.state(cart)["items"]) for cart, count in collections.Counter(acknowledged).items())
verdict(
    not empty and not lost, f"{len(empty)} reads found a stored cart empty, and {lost} acknowledged writes are lost"
)
