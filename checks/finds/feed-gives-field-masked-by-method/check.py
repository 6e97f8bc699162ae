"""A deploy adds a PIN, which a method with `@JsonProperty("pin")` masks, and is rolled back. Fails if the feed then gives
the PIN, which no build has shown. With CONTROL=1 the PIN's own accessor masks it."""

from harness import CONTROL, Cluster, build, need, verdict


def deploy(classes):
    c.stop_all()
    c.start_all(classes)


def fed():
    pages = [c.ask("GET", "/v1/changes/customer?cursor=" + cursor)[1] for cursor in cursors]
    return [entry["state"] for page in pages for entry in page["entries"]]


first = build("Shop.java", 1)
c = Cluster("Shop", first, nodes=1, options=["--shards", 1], env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"})
deploy(build("Shop.java", 3 if CONTROL else 2))
cursors = c.ask("GET", "/v1/changes/customer")[1]["next"]
need(c.call("customer/ada/join", {"pin": "9137"})[0] == 200, "the call failed")
before = fed()
need(before == [{"name": "Ada", "pin": "****"}], f"the new build's feed gives {before}")
deploy(first)
after = fed()
verdict("9137" not in str(after), f"the feed gave {before}, and after the rollback gives {after}")
