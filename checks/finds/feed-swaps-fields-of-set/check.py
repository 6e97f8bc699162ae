"""A cart's constructor calls `Set.copyOf` and `Map.copyOf`. A deploy adds a price to its items, and is rolled back.
Fails if the feed then gives an item another price, or none. With CONTROL=1 the constructor makes no copies."""

from harness import CONTROL, Cluster, build, need, verdict


def deploy(classes):
    c.stop_all()
    c.start_all(classes)


def prices():
    """The items' prices by their names, in the set and in the map."""
    pages = [c.ask("GET", "/v1/changes/cart?cursor=" + cursor)[1] for cursor in cursors]
    (state,) = [entry["state"] for page in pages for entry in page["entries"]]
    return [{item["sku"]: item.get("price") for item in items} for items in (state["items"], state["saved"].values())]


first = build("Shop.java", 3 if CONTROL else 1)
c = Cluster("Shop", first, nodes=1, options=["--shards", 1], env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"})
deploy(build("Shop.java", 4 if CONTROL else 2))
cursors = c.ask("GET", "/v1/changes/cart")[1]["next"]
need(c.call("cart/ada/fill", {"count": 20})[0] == 200, "the call failed")
true = {f"s{i}": i for i in range(1, 21)}
need(prices() == [true, true], "the new build's feed is wrong")
deploy(first)
given = [(price, true[sku]) for container in prices() for sku, price in container.items()]
wrong, lacking = sum(price not in (None, own) for price, own in given), sum(price is None for price, _ in given)
verdict(
    not wrong and not lacking, f"of 40 items in the feed, {wrong} have another item's price, and {lacking} have none"
)
