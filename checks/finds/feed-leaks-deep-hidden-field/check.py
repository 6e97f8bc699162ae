"""One deploy adds a post's comments, which have replies. The next adds a `WRITE_ONLY` address to each. Both are rolled
back in turn. Fails if the feed then gives an address. With CONTROL=1 the comment has no reply."""

import atexit
import json
import os
from harness import CONTROL, Cluster, build, need, skald, verdict
from operating import run

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off -XX:TieredStopAtLevel=1"
SECRET = "ada@example.com"


def fed():
    pages = [c.ask("GET", "/v1/changes/post?cursor=" + cursor)[1] for cursor in cursors]
    (state,) = [entry["state"] for page in pages for entry in page["entries"]]
    return json.dumps(state)


builds = {number: build("Shop.java", number) for number in (1, 2, 3)}
c = Cluster("Shop", builds[1], nodes=1, options=["--shards", 1], start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
for number in (2, 3):
    run(c, "upgrade", "--classpath", builds[number])
cursors = c.ask("GET", "/v1/changes/post")[1]["next"]
need(c.call("post/news/discuss", {"email": SECRET, "replied": not CONTROL})[0] == 200, "the call failed")
need(SECRET not in fed(), "the newest build shows the address")
for number in (2, 1):
    run(c, "upgrade", "--classpath", builds[number])
    if SECRET in (state := fed()):
        verdict(False, f"back under build {number}, the feed gives a hidden address: {state}")
verdict(True, f"the feed gives no address: {state}")
