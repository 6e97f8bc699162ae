"""Four nodes. A shard splits, and a box on another shard sends 40 events to its lower half. One of its nodes is then lost for good, and the
other two start with disks from before the split. Once `assume-lost` has made the cluster steady, that box sends 60 new events to each half.
Each that was acknowledged must arrive, once and in order. CONTROL=1 leaves the split out."""
import itertools
import os
import shutil
import time
from harness import CONTROL, Cluster, Offer, javac, need, until, verdict
from operating import QUICK_JVM, data, empty_disk, errors, run, running, steady
from restoring import shards, split


def holders(shard):
    return [i for i in range(4) if os.path.exists(f"{data(c, i)}/stores/{shard['start']}")]


def box_in(start, end):
    return next(f"b{n}" for n in itertools.count() if start <= c.call("box/any/hash", {"box": f"b{n}"})[1] < end)


def post(box, note):
    return c.call(f"box/{sender}/post", {"box": box, "note": note}, seconds=3)[0] == 200


def arrived():
    return {box: [note for note in c.state(f"box/{box}")["notes"] if note.startswith("new")] for box in (lower, upper)}


c = Cluster("Posts", javac("Posts.java"), nodes=4, options=["--shards", 4], jvm=QUICK_JVM)
last = shards(c)[-1]
lost, *others = holders(last)
sound = next(shard for shard in shards(c) if lost not in holders(shard))
middle = (last["start"] + last["end"]) // 2
sender, lower, upper = box_in(sound["start"], sound["end"]), box_in(last["start"], middle), box_in(middle, last["end"])
need(post(lower, "first") and post(upper, "first"), "an event was refused")
time.sleep(1)
c.stop_all()
for i in others:
    shutil.copytree(data(c, i), f"{c.dir}/copy{i}")
c.start_all()
if not CONTROL:
    split(c, last)
need(all(post(lower, f"lost{n}") for n in range(40)), "an event was refused")
time.sleep(2)
for i in [lost, *others]:
    c.kill(i)
for i in others:
    empty_disk(c, i)
    shutil.move(f"{c.dir}/copy{i}", data(c, i))
    c.start(i)
need(running(c), "a node did not start")
meanwhile = Offer(10, lambda n: post(lower, f"meanwhile{n}"))
run(c, "assume-lost", f"n{lost + 1}", "--confirm", f"n{lost + 1}")
need(steady(c), "the shards did not go on")
meanwhile.stop()
run(c, "release-calls", "--same-course")
time.sleep(3)
sent = {box: [f"new{n}" for n in range(60) if post(box, f"new{n}")] for box in (lower, upper)}
until(lambda: arrived() == sent, 30)
got = arrived()
print("the upper half has", got[upper][:1], "to", got[upper][-1:], errors(c)[:2])
print(*[row["reason"] for row in c.listing("stalled")], sep="\n")
verdict(
    got == sent,
    f"of the events acknowledged after assume-lost, the lower half got {len(got[lower])} of {len(sent[lower])}, "
    f"and the upper half {len(got[upper])} of {len(sent[upper])}",
)
