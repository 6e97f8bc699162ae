"""A root with a deadline of 60 s is backed up during its own charge, and its tree then completes. The backup is restored,
and calls are released shortly before that deadline. The manual gives each saga five minutes from the release. The bank
answers the child's charge a little after the old deadline. It fails if the tree is undone, and so refunded.
With CONTROL=1 calls are released just after the deadline."""
import time
from harness import CONTROL, need, until, verdict
from restoring import back_up, lose_and_restore, operate
from trees import Trees, cluster, part

c = cluster()
trees = Trees(c)
trees.fails = lambda ref: True
began = time.time()
trees.plant("timed", "tree", part(traits="pays", kids=[part("a", "pays")]))
trees.plant("timed", "alone", part(traits="pays"))
backup = back_up(c)
trees.fails = lambda ref: False
need(until(lambda: c.saga("timed/tree")["status"] == "completed", 20), "the first cluster did not complete the tree")
lose_and_restore(c, backup, "--memory", "768MiB", "--loops", 1)
need(time.time() < began + 50, "the restore took too long")
time.sleep(began + (63 if CONTROL else 55) - time.time())
trees.fails = lambda ref: time.sleep(0 if ref == "tree" else 5)
operate(c, "release-calls", "--same-course")
until(lambda: not c.listing("running"), 70, 1)
tree, alone = c.saga("timed/tree"), c.saga("timed/alone")
refunds = [ref for route, ref in trees.keys if route == "/refund"]
verdict(tree["status"] == "completed", f"the tree is {tree}, a saga with no children is {alone}; refunds: {refunds}")
