"""Clients make calls with keys, some a Kafka sink's, each of which sets a reminder, and repeat earlier ones
with the same body and with another.
Meanwhile a cluster of 0.6.0 is rolled to this build, split, killed, given empty disks, and restored from a backup.
It fails unless every repeat gets its first answer or 409, and every call and reminder counts once, reminders in order."""

import os
import random
import signal
import threading
import time
from harness import CHECKOUT, Cluster, until, verdict
from operating import QUICK_JVM, await_format, describe, empty_disk, errors, kill_all, release, run
from restoring import back_up, compiled_for, lose_and_restore
from works import split_any

OBJECTS, BATCH, SINKS = 3000, 100, [16 * "a", 16 * "b"]
old = os.environ.get("OLD") or release("0.6.0")
old_classes, new_classes = (compiled_for(each, "Tally.java", 1) for each in (old, CHECKOUT))
c = Cluster("Tally", old_classes, jvm=QUICK_JVM, checkout=old)
answered, wrong, repeats, going = [], [], [0], threading.Event()


def send(calls):
    answers = {}
    while left := [i for i in range(len(calls)) if i not in answers]:
        status, got = c.ask("POST", "/v1/batch", [calls[i] for i in left], timeout=5)
        if status == 200:
            answers |= {i: (a["status"], a["body"]) for i, a in zip(left, got) if a["status"] not in (429, 503)}
        time.sleep(0.05)
    return [answers[i] for i in range(len(calls))]


def record_key():
    return f"kafka:topic:0:{random.getrandbits(60)}:1:add:{SINKS[0]}::call"


def is_record(call):
    return call["idempotencyKey"].startswith("kafka:")


def repeat(firsts):
    """Half of the records come again through a sink of another name. A sink is told only that its record was applied."""
    sink = random.choice(SINKS)
    firsts = [
        (call | {"idempotencyKey": call["idempotencyKey"].replace(SINKS[0], sink)}, first) for call, first in firsts
    ]
    for (call, first), again in zip(firsts, send([call for call, _ in firsts])):
        if again != first and not (is_record(call) and again[0] == 200):
            wrong.append(f"{call['idempotencyKey']} got {str(again)[:60]} after {str(first)[:60]}")
    others = [call | {"body": call["body"] | {"text": "other"}} for call, _ in firsts[:20] if not is_record(call)]
    wrong.extend(f"another body got {status}" for status, _ in send(others) if status != 409)
    repeats[0] += len(firsts)


def client():
    while going.is_set():
        calls = [
            {
                "type": "counter",
                "key": f"c{key}",
                "handler": "add",
                "idempotencyKey": random.choice([os.urandom(8).hex(), record_key()]),
                "body": {"text": os.urandom(300).hex(), "remindAt": int(time.time() + random.uniform(2, 12)) * 1000},
            }
            for key in random.sample(range(OBJECTS), BATCH)
        ]
        for call in calls:
            call["body"]["remindAt"] += random.random() > 0.02
        firsts = list(zip(calls, send(calls)))
        wrong.extend(f"a new call got {first}" for _, first in firsts if first[0] != 200)
        answered.extend(firsts)
        repeat(random.sample(answered, BATCH // 2) + random.sample(answered[-20 * BATCH :], BATCH // 2))


def steady(after):
    if not c.wait_healthy(120):
        verdict(False, f"not steady after {after}: {describe(c)}")
    print(f"{after}: {len(answered)} calls, {repeats[0]} repeats, {len(wrong)} wrong", flush=True)
    time.sleep(1)


def audit(when):
    expected = dict.fromkeys((f"c{key}" for key in range(OBJECTS)), 0)
    for call, _ in answered:
        expected[call["key"]] += 1
    end = time.time() + 90
    for key, count in expected.items():
        until(lambda: c.state("counter/" + key)["rung"] >= count, end - time.time(), 0.5)
        state = c.state("counter/" + key)
        if (state["count"], state["rung"], state["outOfOrder"]) != (count, count, 0):
            wrong.append(f"{key} had {count} calls, and is {state}")
    if wrong:
        verdict(False, f"{when}, {len(wrong)} were wrong: {wrong[:5]} {errors(c)[:3]}")


await_format(c, 6)
going.set()
clients = [threading.Thread(target=client, daemon=True) for _ in range(3)]
for each in clients:
    each.start()
time.sleep(5)
run(c, "upgrade", "--classpath", new_classes)
for node in range(3):
    c.kill(node, signal.SIGTERM)
    c.start(node)
    steady(f"rolling n{node + 1}")
await_format(c, 7)
for fault in ("kill", "empty disk", "kill of all", "empty disk", "kill"):
    split_any(c)
    time.sleep(random.uniform(0, 4))
    node = random.randrange(3)
    if fault == "kill of all":
        kill_all(c)
        c.start_all()
    else:
        c.kill(node)
        if fault == "empty disk":
            empty_disk(c, node)
        c.start(node)
    steady(fault)
going.clear()
for each in clients:
    each.join()
backup = back_up(c)  # Reminders are still waiting.
audit("before the restore")
lose_and_restore(c, backup)
everything = random.sample(answered, len(answered))
for first in range(0, len(everything), 500):
    repeat(everything[first : first + 500])
audit("after the restore")
verdict(True, f"{len(answered)} calls and their reminders counted once, through {repeats[0]} repeats")
