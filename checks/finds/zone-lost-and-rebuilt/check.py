"""Six nodes in three zones run mixed work. One zone is paused, and comes back just after `skald rebuild`. Another is
killed and rebuilt, one more node dies, and all return. It fails if a shard stops serving, if the copies do not end in
three zones, or if any acknowledged work is lost, repeated or half done."""
import signal
import time
from harness import skald, until, verdict
from operating import overview, run
from works import BOXES, Works, cluster, split_any


def holders():
    return [c.ask("GET", "/v1/admin/locate/box/" + box)[1]["nodes"] for box in BOXES]


def expect(what, test, seconds):
    began = time.time()
    if not until(test, seconds, 0.5):
        verdict(False, f"{what}: not after {seconds} s\n{skald('nodes', '--dir', c.dir)[1]}")
    print(f"{what}: after {time.time() - began:.1f} s", flush=True)


def serves():
    return all(c.ask("GET", "/v1/objects/box/" + box, seconds=1)[0] == 200 for box in BOXES)


def settled_with(test):
    view = overview(c)
    return isinstance(view, dict) and view.get("settled") and all(map(test, holders()))


def apart(nodes):
    return len({int(name[1:]) % 3 for name in nodes}) == 3


c = cluster("--zones", "a,b,c", "--shards", 12, nodes=6)
expect("founded apart", lambda: settled_with(apart), 30)
works = Works(c)
works.start(4)
for i in 1, 4:
    c.procs[i].send_signal(signal.SIGSTOP)
time.sleep(6)
print(run(c, "rebuild"), flush=True)
time.sleep(1)
for i in 1, 4:
    c.procs[i].send_signal(signal.SIGCONT)
expect("apart after the pause", lambda: settled_with(apart), 60)
split_any(c)
for i in 0, 3:
    c.kill(i)
expect("serves without a zone", serves, 15)
time.sleep(5)
print(run(c, "rebuild"), flush=True)
expect("rebuilt", lambda: settled_with(lambda nodes: not {"n1", "n4"} & set(nodes)), 60)
print(run(c, "nodes"), flush=True)
c.kill(2)
expect("serves after one more death", serves, 15)
for i in 0, 2, 3:
    c.start(i)
expect("apart again", lambda: settled_with(apart), 90)
works.stop()
works.audit()
