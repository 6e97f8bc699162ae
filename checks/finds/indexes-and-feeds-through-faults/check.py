"""Under edits, deletions and sagas, indexes are deployed, partly rolled back and deployed again by killing nodes, while
shards split. A backup from that load is then restored. It fails if an index differs from a scan or misses an order that
never changed, a feed skips or repeats a state or an outcome, an export lacks an entry, or a route is not followed.
DISKS=1 also cuts nodes off, and gives them empty and old disks."""
import collections
import json
import random
import time
from harness import Cluster, Offer, build, need, until, verdict
from operating import QUICK_JVM, errors
from restoring import back_up, lose_and_restore, operate
from upsets import DISKS, Upsets
from works import pause, split_any

SEEDED, BUSY, NOTES = 30_000, 1000, {f"notes{n}": n for n in (1, 99, 100, 101, 1100, 1101, 5000)}
wrong, answered = [], collections.Counter()


def pages(path, field, seconds=20):
    """None unless every page is answered."""
    rows, cursor = [], ""
    while cursor is not None:
        status, page = c.ask("GET", f"/v1/{path}limit=1000" + (cursor and "&cursor=" + cursor), seconds=seconds)
        answered[status] += 1
        if status != 200 or page.get("unavailable"):
            return None
        rows, cursor = rows + page[field], page["next"]
    return rows


def work(number):
    order, dice = f"o{random.randrange(BUSY)}", random.random()
    if dice < 0.4:
        c.call(f"order/{order}/edit", {"customer": f"c{random.randrange(5)}", "notes": 0}, seconds=0)
    elif dice < 0.55:
        c.call(f"order/{order}/drop", {}, seconds=0)
    elif dice < 0.993:
        sale = {"order": order, "waits": random.random() < 0.2, "fails": random.random() < 0.5}
        c.ask("PUT", f"/v1/sagas/sale/s{number}", sale, seconds=0)
        c.ask("POST", f"/v1/sagas/sale/s{number - 200}/{random.choice(['cancel', 'signals/go'])}", {}, seconds=0)
    elif (rows := pages("indexes/order/customer?value=c0&", "objects", 0)) is not None:
        found = sorted(int(row["key"][1:]) for row in rows)
        if [i for i in found if i >= BUSY] != list(range(BUSY, SEEDED, 5)):
            wrong.append(f"a look-up under load gave {len(found)} rows")


def differences():
    orders, sales = pages("objects/order?state=true&", "objects"), pages("sagas/sale?", "sagas")
    if orders is None or sales is None:
        return ["a scan failed"]
    wanted = {"order/held?": [row["key"] for row in orders if row["state"]["held"] > 0]}
    wanted["sale/waiting?value=go&"] = [row["id"] for row in sales if row["status"] == "running"]
    for name in ("c0", "c3"):
        wanted[f"order/customer?value={name}&"] = [row["key"] for row in orders if row["state"]["customer"] == name]
    for status in ("running", "compensating", "completed", "compensated"):
        wanted[f"sale/status?value={status}&"] = [row["id"] for row in sales if row["status"] == status]
    faults = []
    for query, keys in wanted.items():
        rows = pages("indexes/" + query, "objects" if query.startswith("order") else "sagas")
        found = [row.get("key") or row["id"] for row in rows or []]
        if rows is None or found != sorted(keys):
            faults.append(f"{query} gives {rows and len(rows)} of {len(keys)}: {sorted(set(keys) ^ set(found))[:3]}")
    return faults


def follow(type):
    while cursors[type]:
        status, page = c.ask("GET", f"/v1/changes/{type}?limit=1000&cursor={cursors[type].pop()}")
        need(status == 200, f"the feed of {type} got {page}")
        yield from page["entries"]
        cursors[type] += [] if page["caughtUp"] and len(page["next"]) == 1 else page["next"]


def judge_feeds():
    states, erased = {}, set()
    for entry in follow("order"):
        key = entry["object"]
        if entry["outcome"] == "deleted":
            states.pop(key, None)
            erased.discard(key)
        elif entry.get("erased"):
            erased.add(key)
        elif "state" in entry:
            if key != "seeder" and entry["state"]["edits"] != states.get(key, {"edits": 0})["edits"] + 1:
                yield f"{entry} follows {states.get(key)}"
            states[key] = entry["state"]
    scanned = {row["key"]: row["state"] for row in pages("objects/order?state=true&", "objects")}
    for key in states.keys() | scanned.keys() | erased:
        if states.get(key) != scanned.get(key) or key in erased:
            yield f"{key} is {scanned.get(key)}, and its feed ends with {states.get(key)}"
    ended = {row["id"]: [row] for row in pages("sagas/sale?", "sagas") if "endedAt" in row}
    outcomes = collections.defaultdict(list)
    for entry in follow("sale"):
        outcomes[entry["id"]].append(entry)
    for id in ended.keys() | outcomes.keys():
        if ended.get(id) != outcomes[id]:
            yield f"{ended.get(id)} has the outcomes {outcomes[id]}"


def audit(when):
    if not until(lambda: not differences(), 20, 1):
        wrong.extend(f"{when}: {fault}" for fault in differences())
    entries = collections.defaultdict(list)
    for line in operate(c, "export", "order").splitlines():
        if '"entries"' in line:
            entries[json.loads(line)["key"]] += [entry["value"] for entry in json.loads(line)["entries"]]
    wrong.extend(
        f"{when}: {key} is exported wrongly" for key, n in NOTES.items() if sorted(entries[key]) != [*range(n)]
    )


def judge_route(when):
    sale = {"order": "o1", "waits": False, "fails": False}
    versions = {c.saga(f"sale/{when}{i}", sale, 10).get("result") for i in range(20)}
    if versions != {1}:
        wrong.append(f"{when}: sagas that are routed to version 1 got {versions}")


builds = {number: build("Orders.java", number) for number in (1, 2)}
c = Cluster("Orders", builds[1], jvm=QUICK_JVM, start=not DISKS)
upsets = DISKS and Upsets(c, builds[2])
cursors = {type: c.ask("GET", "/v1/changes/" + type)[1]["next"] for type in ("order", "sale")}
for first in range(0, SEEDED, 500):
    need(c.call("order/seeder/seed", {"first": first})[0] == 200, "no orders were made")
for key, count in NOTES.items():
    c.call(f"order/{key}/edit", {"customer": "", "notes": count})
operate(c, "route", "sale", "--plan", 1)
load = Offer(100, work, 60)
for node, number in [(0, 2), (1, 2), (2, 2), (1, 1), (1, 2)]:
    split_any(c)
    c.kill(node)
    c.start(node, builds[number])
    split_any(c)
    c.wait_healthy(30)
    time.sleep(3)
if upsets:
    upsets.run()
backup = back_up(c)
pause(c, 0, 3)
split_any(c)
time.sleep(3)
load.stop()
judge_route("deployed")
audit("deployed")
wrong += judge_feeds()
print(*errors(c)[:5], sep="\n")
if upsets:
    upsets.free_ports()
lose_and_restore(c, backup, "--memory", "768MiB", "--loops", 1, "--classpath", builds[2])
judge_route("restored")
audit("restored")
verdict(not wrong, f"pages by status: {dict(answered)}; {len(wrong)} faults {wrong[:6]}")
