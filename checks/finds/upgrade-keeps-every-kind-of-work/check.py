"""An application on an earlier release (FROM, 0.3.0 unless set) leaves work of every kind: waiting sagas, an early signal, a stalled undo, a
stalled final step, parked, paused and refused events, a recurring schedule, a purged saga and a reader of the feed.
It is upgraded by the manual's commands. Each piece must go on, once and in order."""
import atexit
import json
import os
import subprocess
import tempfile
import time
from harness import HERE, JDK, TMP, Cluster, javac, need, out, skald, until, verdict
from operating import release, run

old = release(os.environ.get("FROM", "0.3.0"))
classes = tempfile.mkdtemp(dir=TMP)
subprocess.run(
    [JDK + "/bin/javac", "-cp", out(old + "/bin/build") + "/*", "-d", classes, HERE + "/Desk.java"], check=True
)
c = Cluster("Desk", classes, checkout=old, start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up", checkout=old)
wrong = []


def expect(what, look, wanted):
    if not until(lambda: look() == wanted, 20, 0.3):
        wrong.append(f"{what}: {look()}, not {wanted}")


def send_signal(saga, name, text):
    return c.ask("POST", f"/v1/sagas/review/{saga}/signals/{name}", {"text": text})[0]


def follow(**options):
    return [
        json.loads(line)
        for line in run(c, "follow", "box", "--cursor-file", TMP + "/cursors", **options).splitlines()
        if line.startswith("{")
    ]


follow(checkout=old)
run(c, "pause", "box", "pausable", checkout=old)
for note in range(5):
    for how in "refuse", "fail", "pausable":
        need(
            c.call(f"box/from-{how}/send", {"to": how, "how": how, "note": note}, f"k{note}")[0] == 200, "a send failed"
        )
c.call("box/clock/repeat", {})
for saga in "waiting", "early", "undoing", "finishing", "purged", "cancelled":
    c.saga("review/" + saga, {"box": saga}, wait=2)
c.call("box/starter/begin", {"id": "started"})
c.call("box/purged/open", {})
send_signal("early", "second", "soon")
for saga in "finishing", "purged":
    send_signal(saga, "first", "one")
    send_signal(saga, "second", "two")
c.ask("POST", "/v1/sagas/review/undoing/cancel")
time.sleep(3)
run(c, "purge", "review/purged", checkout=old)
feed = follow(checkout=old)
time.sleep(3)

rc, said = skald("upgrade", "--dir", c.dir, "--classpath", javac("Desk.java"))
print("upgrade while it runs:", said.splitlines()[-1])
need(rc != 0, "upgrade ran beside old nodes")
run(c, "backup", "--to", TMP + "/backups", checkout=old)
run(c, "down", checkout=old)
run(c, "upgrade", "--classpath", javac("Desk.java"))
run(c, "up")
run(c, "backup", "--to", TMP + "/backups")
print(run(c, "stalled"))

expect("a published result", lambda: c.saga("review/waiting").get("results"), {"held": 7})
expect("a repeated signal", lambda: send_signal("early", "second", "soon"), 200)
expect("another signal", lambda: send_signal("early", "second", "other"), 409)
expect("a paused handler", lambda: c.state("box/pausable")["notes"], [])
c.call("box/from-fail/send", {"to": "fail", "how": "fail", "note": 4}, "k4")
c.call("box/from-fail/send", {"to": "fail", "how": "fail", "note": 5})
for box in "waiting", "early", "undoing", "finishing", "cancelled", "started", "refuse", "fail":
    c.call(f"box/{box}/open", {})
run(c, "resume", "box", "pausable")
run(c, "retry", "box/refuse")
for saga in "waiting", "early", "started":
    send_signal(saga, "first", "one")
    send_signal(saga, "second", "soon")
c.ask("POST", "/v1/sagas/review/cancelled/cancel")
c.saga("review/purged", {"box": "purged"})
c.call("box/starter2/begin", {"id": "purged"})
for saga in "waiting", "early", "started", "finishing", "purged":
    expect(
        saga,
        lambda: (c.saga("review/" + saga)["status"], *map(c.state("box/" + saga).get, ("held", "notes"))),
        ("completed", 7, [7]),
    )
for saga in "undoing", "cancelled":
    expect(saga, lambda: (c.saga("review/" + saga)["status"], c.state("box/" + saga)["held"]), ("compensated", 0))
for box, count in ("refuse", 5), ("fail", 6), ("pausable", 5):
    expect(box, lambda: c.state("box/" + box)["notes"], list(range(count)))
expect("a callback", lambda: c.state("box/starter")["ends"], ["soon"])
expect("a second start", lambda: c.state("box/starter2")["ends"], ["refused"])
expect("stalled work", lambda: c.listing("stalled"), [])
ticks = c.state("box/clock")["notes"]
if time.time() * 1000 - ticks[-1] > 6000 or any(at < ticks[0] + 2000 * n - 20 for n, at in enumerate(ticks)):
    wrong.append(f"the schedule fired at {[at - ticks[0] for at in ticks]}")
feed += follow()
for box in {entry["object"] for entry in feed}:
    numbers = [entry["number"] for entry in feed if entry["object"] == box]
    if numbers != list(range(1, len(numbers) + 1)):
        wrong.append(f"the feed of {box} has {numbers}")
run(c, "saga", "review/early")
verdict(not wrong, f"{len(wrong)} faults {wrong}")
