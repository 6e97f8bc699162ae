"""A deploy adds a `Month` and a `char[]` to a state, and is rolled back. Fails if the feed then gives either in another
form. With CONTROL=1 it adds an `int` and a `String`."""

from harness import CONTROL, Cluster, build, need, verdict


def deploy(classes):
    c.stop_all()
    c.start_all(classes)


def fed():
    pages = [c.ask("GET", "/v1/changes/card?cursor=" + cursor)[1] for cursor in cursors]
    (state,) = [entry["state"] for page in pages for entry in page["entries"]]
    return state


first = build("Shop.java", 1)
c = Cluster("Shop", first, nodes=1, options=["--shards", 1], env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"})
deploy(build("Shop.java", 3 if CONTROL else 2))
cursors = c.ask("GET", "/v1/changes/card")[1]["next"]
need(c.call("card/ada/save", {"last4": "4242"})[0] == 200, "the call failed")
before = fed()
deploy(first)
changed = {name: (before.get(name), value) for name, value in fed().items() if value != before.get(name)}
verdict(not changed, f"after the rollback, {len(changed)} fields of the same entry have another form: {changed}")
