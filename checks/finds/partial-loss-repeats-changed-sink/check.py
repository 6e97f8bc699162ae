"""Six nodes. While one of the first shard's three is down, a sink is changed from wallets to accounts. The other two then die, and
`assume-lost` takes their shards back to before the change. The operator follows the manual and each status.
It fails unless every wallet ends with "ab" and every account with "c". With CONTROL=1 no record follows the change."""
import re
import time
from connect import Connect
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, empty_disk, run, running, settled, steady
from sinking import change, committed, safe_offset, set_offset, tell

LEAVE = "skald.allow.change"


def notes(kind):
    return [state["notes"] if isinstance(state := c.state(f"{kind}/{key}"), dict) else "" for key in keys]


def send(note, kind):
    kafka.write("notes", [(key, '{"note": "%s"}' % note) for key in keys])
    need(until(lambda: all(note in each for each in notes(kind)), 60), "the sink did not work")
    time.sleep(3)


def says(text):
    return until(lambda: text in str(kafka.failure("notes")), 30, 0.5)


def use(kind, leave):
    """Runs the sink with those settings until it fails or has read everything. Gives its status."""
    kafka.configure("notes", kafka.ask("GET", "/connectors/notes/config")[1] | {"skald.object": kind, LEAVE: leave})
    time.sleep(3)
    until(lambda: kafka.failure("notes") or committed(kafka, "notes") == records, 30, 0.5)
    print(kind, leave, notes("wallet"), notes("account"), kafka.failure("notes")[-1:])
    return str(kafka.failure("notes"))


def place(path):
    return c.ask("GET", "/v1/admin/locate/" + path)[1]


options = ["--shards", 4, "--set", "shardsPerNode=0"]
c = Cluster("Tapes", javac("../restore-crosses-sink-change/Tapes.java"), 6, options, QUICK_JVM)
need(settled(c), "the new cluster does not settle")
trio = next(at["nodes"] for i in range(99) if (at := place(f"wallet/w{i}"))["shard"] == 0)
where = {f"w{i}": [place(f"{kind}/w{i}")["nodes"][0] in trio for kind in ("wallet", "account")] for i in range(99)}
keys = [next(key for key in where if where[key] == [lost, lost]) for lost in (True, False)]
stale, *dead = [int(name[1:]) - 1 for name in trio]
kafka = Connect(c)
kafka.sink("notes", "write")
send("a", "wallet")
c.kill(stale, 15)
send("b", "wallet")
change(kafka, "notes", {"skald.object": "account"})
leave, records, last = kafka.ask("GET", "/connectors/notes/config")[1][LEAVE], 4, ""
if not CONTROL:
    send("c", "account")
    records, last = 6, "c"
time.sleep(3)

for i in dead:
    c.kill(i)
empty_disk(c, dead[0])
c.start(dead[0])
c.start(stale)
need(running(c), "a node did not start")
time.sleep(5)
run(c, "assume-lost", trio[2], "--confirm", trio[2])
run(c, "rebuild")
need(steady(c) and notes("wallet") == ["a", "ab"], "the loss was not as planned")

need(says("Restart the task"), "the sink did not stop at the loss")
tell(kafka, "notes", "POST", "tasks/0/restart")
need(says("Put those back"), "the sink did not ask for its earlier settings")
need("are safe" in use("wallet", leave), "the sink asked for no rewind")
set_offset(kafka, "notes", safe_offset(kafka, "notes"))
need(says("make that change again"), "the earlier settings did not stop at their change")
if "Put the earlier settings back, with no" in use("account", leave):
    use("wallet", "")
    time.sleep(3)
    if asked := re.search(LEAVE + r" to ([0-9a-f:]+)", use("account", "")):
        use("account", asked[1])
verdict(
    (notes("wallet"), notes("account")) == (["ab"] * 2, [last] * 2),
    f'on a lost shard and a sound one, the wallets have {notes("wallet")} of "ab",'
    f' and the accounts {notes("account")} of "{last}"; failures: {kafka.failure("notes")[-1:]}',
)
