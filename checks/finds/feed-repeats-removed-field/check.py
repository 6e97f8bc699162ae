"""A cart stores its total. `skald upgrade --force` deploys a build that removes that field and derives a property of that name.
It fails if the feed's state for a later change has another total than a read gives. CONTROL=1 names the property `sum`."""
import atexit
import json
from harness import CONTROL, Cluster, build, need, skald, verdict
from operating import run

NAME = "sum" if CONTROL else "total"


def add(price):
    need(c.call("cart/ada/add", {"price": price})[0] == 200, "a call failed")


c = Cluster("Carts", build("Carts.java", 1), nodes=1, options=["--shards", 1], start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
add(500)
run(c, "upgrade", "--force", "--classpath", build("Carts.java", 3 if CONTROL else 2))
follow = ["follow", "cart", "--cursor-file", c.dir + "/cursors"]
run(c, *follow)
cursors = c.ask("GET", "/v1/changes/cart")[1]["next"]
add(70)
read = c.state("cart/ada")
need(read[NAME] == 570, f"the cart is {read}")
pages = [c.ask("GET", "/v1/changes/cart?cursor=" + cursor, raw=True)[1] for cursor in cursors]
served = [entry["state"][NAME] for page in pages for entry in json.loads(page)["entries"]]
printed = [json.loads(line)["state"][NAME] for line in run(c, *follow).splitlines() if line.startswith("{")]
verdict(
    served == printed == [570],
    f"a read gives a {NAME} of {read[NAME]}, the feed gives {served}, and `skald follow` prints {printed}",
)
