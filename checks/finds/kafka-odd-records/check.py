"""Two sinks, with tokens of only the documented scopes, feed Tidewell deposits and checkouts. Between the good records are odd ones:
repeated fields, half characters, huge numbers, deep or large values, and odd keys. Fails if a task fails, if a good record is not applied
once, or if a bad one is no dead letter. A replay within the retention must change nothing, and one beyond it must fail the task."""
import json
import re
import time

from harness import Cluster, need, until, verdict
from connect import BYTES, Connect
from operating import QUICK_JVM, run
from shoppers import PROVIDER, Payments

RETENTION = 90
CART = dict(customer="c", lines=[{"sku": "s", "quantity": 1}], walletAmount=0, cardAmount=1, card="ok")
GOOD = {"deposits": '{"amount": 1}', "checkouts": json.dumps(CART | {"address": {"country": "GB"}})}
TARGETS = {"deposits": {"skald.handler": "deposit"}, "checkouts": {"skald.object": "", "skald.saga": "checkout"}}
BAD = [
    '{"amount": 1, "amount": 2}',
    '{"amount": "\\ud800"}',
    '{"\\ud800": 1}',
    '{"\\udc00x": 1}',
    '{"amount": 1e99999999999}',
    '{"amount": %s}' % ("9" * 5000),
    '{"%s": 1}' % ("n" * 49_000),
    '{"%s": 1}' % ("€" * 40_000),
    '{"amount": "%s"}' % ("x" * 500_000),
    '{"amount": "%s"}' % ("x" * 1_000_000),
    "[" * 99 + "]" * 99,
    '\ufeff{"amount": 1}',
    '{"amount": 1},"key":"other"',
    "null",
    "7",
]
KEYS = [".", "..", "a/b", "%2E", "é😀", '"\\', "a b?#", "k" * 512] + [f"k{n}" for n in range(len(BAD) - 8)]

payments = Payments()
c = Cluster(options=[*PROVIDER, "--retention", f"{RETENTION}s"], jvm=QUICK_JVM)
c.call("stock/s/restock", {"quantity": 1000})
said = run(c, "token", "add", "kafka", "call:wallet/deposit", "start:checkout", "inspect")
kafka = Connect(c)
written = time.time()
for topic, good in GOOD.items():
    kafka.write(topic, [record for key, bad in zip(KEYS, BAD) for record in ((key, bad), (key, good))])
    settings = {
        "connector.class": "dev.skald.kafka.SkaldSinkConnector",
        "topics": topic,
        "skald.token": re.search(r"[0-9a-f]{32,}", said)[0],
        "consumer.override.isolation.level": "read_committed",
        "key.converter": BYTES,
        "value.converter": BYTES,
        "errors.tolerance": "all",
        "errors.deadletterqueue.topic.name": topic + "-dead",
        "errors.deadletterqueue.topic.replication.factor": "1",
    }
    kafka.configure(topic, settings | TARGETS[topic])


def failures():
    return [line[:300] for topic in GOOD for line in kafka.failure(topic)]


def unapplied():
    charged = payments.kept(KEYS)
    paths = {key: "wallet/" + "".join(f"%{byte:02X}" for byte in key.encode()) for key in KEYS}
    return [key[:20] for key in KEYS if (c.state(paths[key])["balance"], charged[key]) != (1, 1)]


def replay(topic):
    kafka.ask("PUT", f"/connectors/{topic}/stop")
    need(until(lambda: kafka.ask("DELETE", f"/connectors/{topic}/offsets")[0] == 200, 20), "the offsets stayed")
    kafka.ask("PUT", f"/connectors/{topic}/resume")


until(lambda: failures() or not unapplied(), 40, 1)
if failures() or unapplied():
    verdict(False, f"not applied once: {unapplied()}; failures: {failures()}")
for topic in GOOD:
    if odd := set(BAD) ^ {value for _, value in kafka.read(topic + "-dead")}:
        verdict(False, f"the dead letters of {topic} differ in {[value[:30] for value in odd]}")
    replay(topic)
time.sleep(max(0, written + RETENTION + 10 - time.time()))
replay("deposits")
stopped = until(lambda: kafka.failure("deposits"), 20, 1)
verdict(stopped and not unapplied(), f"not applied once: {unapplied()}; the late replay: {stopped[-1:]}")
