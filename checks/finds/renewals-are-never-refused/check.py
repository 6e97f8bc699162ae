"""Three healthy nodes renew time-outs of 100 ms about as often as they fall due, by calls, batches, events, steps and undos.
No renewal may be refused for its schedule, and no work be listed. No time-out that was due by a turn's time may be dropped, or
fire early or after its renewal. No renewal may be dated before it was sent, or before the last."""

import time
from harness import Cluster, Offer, javac, need, until, verdict
from operating import QUICK_JVM

KEYS = [f"s{i}" for i in range(30)]
BATCHED = [f"b{i}" for i in range(100)]
c = Cluster("Sessions", javac("Sessions.java"), jvm=QUICK_JVM)


def use(i):
    """The answers, and the renewals that each stands for."""
    key, node = KEYS[i % len(KEYS)], i % 3
    body = {"sent": int(time.time() * 1000)}
    if key == "s0":
        calls = [{"type": "session", "key": each, "handler": "use", "body": body} for each in BATCHED]
        status, said = c.once(node, "POST", "/v1/batch", calls)
        return [(each["status"], each["body"], 1) for each in said] if status == 200 else [(status, said, len(BATCHED))]
    if i % len(KEYS) < 10:
        return [(*c.once(node, "POST", f"/v1/objects/session/{key}/use", body), 1)]
    if i % len(KEYS) < 20:
        return [(*c.once(node, "POST", f"/v1/objects/session/r{key}/relay", {"to": key}), 1)]
    return [(*c.once(node, "PUT", f"/v1/sagas/visit/v{i}", key), 2)]


def states():
    return [c.state("session/" + key) for key in KEYS + BATCHED]


load = Offer(10 * len(KEYS), use, threads=32)
listed = until(lambda: c.listing("stalled"), 20)
answers = [answer for _, _, result in load.stop() for answer in result]
need(all(status in (0, 200, 202, 429, 503) for status, _, _ in answers), "a renewal was rejected")
refused = [said for status, said, _ in answers if status == 429 and "schedule" in str(said)]
uses = sum(count for status, _, count in answers if status in (200, 202))
# A crowded machine can cause an election, and a renewal that was then in flight may or may not have run.
unknown = sum(count for status, _, count in answers if status in (0, 503))
need(until(lambda: 0 <= sum(state["uses"] for state in states()) - uses <= unknown, 30), "not every renewal has run")
time.sleep(1)
expiries, faults = (sum(state[field] for state in states()) for field in ("expiries", "faults"))
need(expiries > uses / 20, "too few renewals met their time-outs")
verdict(
    not (refused or listed or faults),
    f"{uses} renewals, and {unknown} in doubt, met {expiries} time-outs, with {faults} faults and {len(refused)} refusals {refused[:1]}; listed: {listed[:1]}",
)
