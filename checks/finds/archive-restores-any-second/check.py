"""A cluster keeps a continuous archive in SeaweedFS under checkouts and one client's writes in turn, through a split, a killed node
and an outage of the bucket. Then every node is killed at once, and its disk deleted. Fails unless a restore loses 3 s at most, each
chosen second shows just the writes before it, money and stock balance, and objects that are missing, damaged or repeated give either a
right cluster or a refusal that names a time which works. It needs `weed` on the PATH."""

import itertools
import json
import random
import re
import shutil
import threading
import time
from datetime import UTC, datetime

from harness import BASE, TMP, Cluster, Offer, need, skald, until, verdict
from seaweed import BUCKET, PROXY, STORE, send, start_proxy, start_store

KEYS = 12
FILER, FOLDER = STORE + 2, "/buckets/backups/till/archive/"
outage, writes, faults = threading.Event(), [], []


def checkout(n):
    line = {"sku": f"s{random.randrange(KEYS)}", "quantity": 1}
    cart = {"customer": f"c{n % KEYS}", "lines": [line], "walletAmount": 3, "cardAmount": 0, "card": "ok"}
    return cluster.ask("PUT", f"/v1/sagas/checkout/o{n}", cart | {"address": {"country": "GB"}}, seconds=20)[0] < 300


def write_in_turn():
    """Each entry of writes is when one was sent, and when it was answered."""
    for n in itertools.count():
        sent = time.time()
        if cluster.call(f"wallet/turn{n % KEYS}/deposit", {"amount": 1}, seconds=20)[0] != 200:
            return
        writes.append((sent, time.time()))


def restorable():
    texts = "\n".join(cluster.once(i, "GET", "/metrics", raw=True, timeout=2)[1] for i in cluster.alive())
    return min(map(float, re.findall(r"^skald_archive_restorable_seconds\S* (\S+)", texts, re.M)), default=0)


def iso(second):
    return datetime.fromtimestamp(second, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def second_in(text, before):
    return datetime.fromisoformat(re.search(before + r" (\S+Z)", text)[1]).timestamp()


def restore(*options):
    cluster.dir = TMP + "/restored"
    shutil.rmtree(cluster.dir, ignore_errors=True)
    return skald("restore", "--from", *BUCKET, "--dir", cluster.dir, "--port", BASE, *options)


def expect(holds, text):
    print(("ok: " if holds else "WRONG: ") + text, flush=True)
    faults.extend([] if holds else [text])


def books():
    reserved = sum(cluster.state(f"stock/s{k}")["reserved"] for k in range(KEYS))
    spent = sum(cluster.state(f"wallet/c{k}")["spent"] for k in range(KEYS))
    shipped = skald("export", "order", "--dir", cluster.dir)[1].count('"customer"')
    return reserved, spent / 3, shipped


def audit(*options):
    """Gives the second that was restored, and how many of the writes in turn it has."""
    code, said = restore(*options)
    need(code == 0, said)
    second = second_in(said, "archive up to")
    cluster.file = json.load(open(cluster.dir + "/cluster.json"))
    cluster.start_all()
    counts = [cluster.state(f"wallet/turn{k}")["balance"] for k in range(KEYS)]
    kept = sum(counts)
    expect(counts == [len(range(k, kept, KEYS)) for k in range(KEYS)], f"{iso(second)} has the first {kept} writes")
    least, most = sum(end < second - 0.02 for _, end in writes), sum(sent < second + 0.02 for sent, _ in writes)
    expect(least <= kept <= most + 1, f"those are the {least} to {most} from before it")
    expect(until(lambda: len(set(books())) == 1, 30), f"reserved, paid and shipped are {books()}")
    for node in range(3):
        cluster.kill(node)
    return second, kept


def objects():
    page = json.load(send(FILER, "GET", FOLDER + "?limit=100000", headers={"Accept": "application/json"}))
    return sorted(entry["FullPath"] for entry in page["Entries"])


start_store()
start_proxy(lambda method: "lost" if outage.is_set() else "passed")
settings = {"to": BUCKET[0], "endpoint": f"http://127.0.0.1:{PROXY}", "every": "1h", "continuous": "true"}
cluster = Cluster(options=[f"--set=backup.{key}={value}" for key, value in settings.items()])
for k in range(KEYS):
    cluster.call(f"stock/s{k}/restock", {"quantity": 10**6})
    cluster.call(f"wallet/c{k}/deposit", {"amount": 10**6})
need(until(lambda: restorable() > time.time() - 3, 60), "the archive does not begin:\n" + cluster.log(0)[-1000:])
load = Offer(100, checkout)
threading.Thread(target=write_in_turn, daemon=True).start()
time.sleep(3)
need(skald("split", "0", "--dir", cluster.dir)[0] == 0, "no split")
time.sleep(3)
cluster.kill(1)
in_death = int(time.time()) + 1
time.sleep(3)
outage.set()
cluster.start(1)
time.sleep(8)
in_outage = int(time.time()) - 2
expect(restorable() < time.time() - 7, "the metric shows the outage")
outage.clear()
need(until(lambda: restorable() > time.time() - 3, 60), "the archive does not catch up")
time.sleep(5 + random.random())
for process in cluster.procs.values():
    process.kill()
destroyed = time.time()
load.stop(wait=False)
for node in range(3):
    cluster.kill(node)
shutil.rmtree(cluster.dir)
cluster.ask = lambda *words, ask=cluster.ask, **more: (
    ask(*words, **more) if threading.current_thread() is threading.main_thread() else (0, None)
)
time.sleep(21)  # Until the clients have given up, so that none reaches a restored cluster.

last, kept = audit()
lost = destroyed - writes[kept][1] if kept < len(writes) else 0
expect(lost <= 3, f"the writes of the last {lost:.2f} s are lost")
for second in (in_death, in_outage):
    expect(audit("--at", iso(second))[0] == second, "that is the second that was asked for")
for second, wording in ((last + 3600, "Any time from"), (last - 3600, "The earliest")):
    code, said = restore("--at", iso(second))
    expect(code and wording in said, said)

name = [each for each in objects() if int(each[len(FOLDER) :][:15]) == (last - 1) * 1000][0]
intact = send(FILER, "GET", name).read()
send(FILER, "PUT", name[:-16] + "0" * 16, intact).read()
code, said = restore()
expect(code == 0 and second_in(said, "archive up to") == last, "a repeated object changes nothing")
send(FILER, "DELETE", name[:-16] + "0" * 16).read()

name = max(
    (each for each in objects() if in_outage * 1000 < int(each[len(FOLDER) :][:15])),
    key=lambda each: len(send(FILER, "GET", each).read()),
)
intact = send(FILER, "GET", name).read()
send(FILER, "PUT", name, intact[:-9] + bytes([intact[-9] ^ 1]) + intact[-8:]).read()
code, said = restore()
expect(code and "is damaged" in said, said)
audit("--at", iso(second_in(said, "--at")))

send(FILER, "DELETE", name).read()
code, said = restore("--at", iso(last))
expect(code and "can't be restored" in said, said)
expect(audit()[0] == second_in(said, "Z to"), "with an object missing, the default is the last second that it named")
verdict(not faults, "; ".join(faults) or f"every restore was right, and the latest lost {lost:.2f} s")
