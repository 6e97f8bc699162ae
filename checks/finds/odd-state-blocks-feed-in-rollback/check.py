"""A deploy adds a field to a state, and is rolled back. One object has a map whose two keys each hold half a character, which
a read shows with 200. The feed must still give another object's later change. CONTROL=1 uses plain letters."""
import atexit
from harness import CONTROL, Cluster, build, need, skald, verdict
from operating import run


def add(book, name):
    need(c.call(f"book/{book}/add", {"name": name})[0] == 200, "a call failed")


first = build("Books.java", 1)
c = Cluster("Books", first, nodes=1, options=["--shards", 1], start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
run(c, "upgrade", "--classpath", build("Books.java", 2))
(cursor,) = c.ask("GET", "/v1/changes/book")[1]["next"]
for name in ["Ada", "Bob"] if CONTROL else ["\U0001f600 Ada", "\U0001f9e1 Bob"]:
    add("odd", name)
run(c, "upgrade", "--classpath", first)
add("plain", "Cy")
need(c.ask("GET", "/v1/objects/book/odd")[0] == 200, "a plain read failed")
seen = []
for _ in range(5):
    status, page = c.ask("GET", "/v1/changes/book?limit=1&cursor=" + cursor, seconds=5)
    if status == 200:
        seen += [entry["object"] for entry in page["entries"]]
        (cursor,) = page["next"]
verdict("plain" in seen, f"the feed gave {seen}, and its last answer was {status} {ascii(page.get('detail', ''))}")
