"""States and entries of 900 KB are written in bursts, and then read by one client through the feed, an index,
a scan and a list of entries. Damaged cursors are tried on each. It fails if a page is refused for 15 s, a row is missing,
a node exits, or a damaged cursor gets a server's error."""
import os
import random
from harness import Cluster, javac, until, verdict
from operating import errors

SIZE, wrong = int(os.environ.get("SIZE", 900_000)), []
c = Cluster("Archive", javac("Archive.java"))
feed = c.ask("GET", "/v1/changes/folder")[1]["next"]
for i in range(200):
    c.call(f"folder/f{i}/fill", {"size": SIZE}, seconds=5)
    c.call("folder/files/file", {"name": str(i), "size": SIZE}, seconds=5)
c.call("folder/files/poke", {"to": "f0", "times": 400})
until(lambda: c.state("folder/f0")["touches"] == 400, 30, 0.5)
LISTS = [
    ("changes/folder?", "entries", feed, 801),
    ("indexes/folder/owner?value=ada&state=true&", "objects", [""], 200),
    ("objects/folder?state=true&collections=true&", "objects", [""], 201),
    ("objects/folder/files/collections?", "entries", [""], 200),
]


def read(path, field, first, due):
    cursors, seen, count = list(first), [], 0
    while cursors:
        seen.append(cursors.pop())
        status, page = c.ask("GET", f"/v1/{path}limit=1000&cursor={seen[-1]}", seconds=15)
        if status != 200:
            wrong.append(f"{path} got {status} {page}")
            break
        if page.get("unavailable"):
            cursors.append(seen[-1])
            continue
        count += len(page[field])
        if page["next"] and not page.get("caughtUp"):
            cursors += page["next"] if "caughtUp" in page else [page["next"]]
    if count != due:
        wrong.append(f"{path} gave {count} rows of {due}")
    return seen


real = [cursor for each in LISTS for cursor in read(*each) if cursor]
for _ in range(400):
    path, cursor = random.choice(LISTS)[0], random.choice(real)
    at = random.randrange(len(cursor))
    cursor = cursor[:at] + random.choice(["", "_", "A", "%00"]) + random.choice(["", cursor[at + 1 :]])
    status, answer = c.ask("GET", f"/v1/{path}limit=1&cursor={cursor}", seconds=1)
    if status not in (200, 400, 410):
        wrong.append(f"{path}cursor={cursor} got {status} {answer}")
        break
wrong += [f"n{i + 1} exited: {c.log(i)[-400:]}" for i in range(c.n) if i not in c.alive()]
verdict(not wrong, f"{len(wrong)} faults {wrong[-4:]} {errors(c)[:3]}")
