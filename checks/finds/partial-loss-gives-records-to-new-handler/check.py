"""Six nodes. While one of a wallet's three is down, a sink pays it 50 pence, and is then changed to a handler that takes pounds. The
other two die, and `assume-lost` loses that payment. The first shard loses nothing. The operator follows the manual and each status.
It fails if the 50 pence return as 50 pounds. With CONTROL=1 the node goes down only after that payment."""
import time
from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, empty_disk, run, running, settled, steady
from sinking import change, committed, safe_offset, set_offset, tell


def pence():
    return state["pence"] if isinstance(state := c.state("wallet/" + key), dict) else 0


def send(amount, total):
    kafka.write("pay", [(key, '{"amount": %d}' % amount)])
    need(until(lambda: pence() == total, 60), "the sink did not work")
    time.sleep(3)


def says(*texts):
    return until(lambda: any(text in str(kafka.failure("pay")) for text in texts), 30, 0.5)


def use(handler):
    kafka.configure("pay", kafka.ask("GET", "/connectors/pay/config")[1] | {"skald.handler": handler})
    time.sleep(3)


c = Cluster("Purses", javac("Purses.java"), 6, ["--shards", 4, "--set", "shardsPerNode=0"], QUICK_JVM)
need(settled(c), "the new cluster does not settle")
places = {f"w{i}": c.ask("GET", f"/v1/admin/locate/wallet/w{i}")[1] for i in range(40)}
directory = next(place["nodes"] for place in places.values() if place["shard"] == 0)
key, trio = next((key, place["nodes"]) for key, place in places.items() if not set(place["nodes"]) & set(directory))
stale, *dead = [int(name[1:]) - 1 for name in trio]
kafka = Connect(c)
kafka.sink("pay", "pence")
send(1, 1)
if not CONTROL:
    c.kill(stale, 15)
send(50, 51)
if CONTROL:
    c.kill(stale, 15)
change(kafka, "pay", {"skald.handler": "pounds"})
send(2, 251)

for i in dead:
    c.kill(i)
empty_disk(c, dead[0])
c.start(dead[0])
c.start(stale)
need(running(c), "a node did not start")
time.sleep(5)
run(c, "assume-lost", trio[2], "--confirm", trio[2])
run(c, "rebuild")
need(steady(c) and pence() == (51 if CONTROL else 1), "the loss was not as planned")

need(says("Restart the task"), "the sink did not stop at the loss")
tell(kafka, "pay", "POST", "tasks/0/restart")
need(says("are safe", "Put those back"), "the sink asked for nothing")
print(kafka.failure("pay")[-1:])
put_back = "Put those back" in str(kafka.failure("pay"))
if put_back:
    use("pence")
    need(says("are safe"), "the sink asked for no rewind")
set_offset(kafka, "pay", safe_offset(kafka, "pay"))
if put_back and says("make that change again"):
    use("pounds")
time.sleep(3)
until(lambda: kafka.failure("pay") or committed(kafka, "pay") == 3, 30, 0.5)
verdict(
    pence() == 251,
    f"the wallet had 251 pence, and has {pence()} after the replay; failures: {kafka.failure('pay')[-1:]}",
)
