"""A deploy adds a price to items that are inside other items, or in maps whose keys are records or dates, and is rolled
back. Fails if the feed then leaves a price out. With CONTROL=1 the only item is in a plain list."""

from harness import CONTROL, Cluster, build, need, verdict


def deploy(classes):
    c.stop_all()
    c.start_all(classes)


def fed():
    pages = [c.ask("GET", "/v1/changes/cart?cursor=" + cursor)[1] for cursor in cursors]
    (state,) = [entry["state"] for page in pages for entry in page["entries"]]
    return state


first = build("Shop.java", 1)
c = Cluster("Shop", first, nodes=1, options=["--shards", 1], env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"})
deploy(build("Shop.java", 2))
cursors = c.ask("GET", "/v1/changes/cart")[1]["next"]
need(c.call("cart/ada/fill", {"plain": CONTROL})[0] == 200, "the call failed")
before = fed()
deploy(first)
changed = {name: value for name, value in fed().items() if value != before[name]}
verdict(not changed, f"after the rollback, {len(changed)} parts of the same entry lack a price: {changed}")
