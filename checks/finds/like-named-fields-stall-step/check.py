"""A worker's result is an annotated record with the fields `id` and `_id`. The worker leaves out the optional one.
Fails if the saga does not complete. With CONTROL=1 the worker gives both."""

from harness import BASE, CONTROL, Cluster, javac, need, serve, verdict


def work(path, key, body):
    both = CONTROL or body["input"]["buyer"] == "both"
    return 200, {"id": "V-1"} | ({"_id": "d7"} if both else {}), {"skald-outcome": "applied"}


serve(work)
c = Cluster(
    "Gifts",
    javac("Gifts.java"),
    nodes=1,
    options=["--app", f"vouchers=http://127.0.0.1:{BASE}/"],
    env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"},
)
need(c.saga("gift/both", {"buyer": "both"}, wait=30)["status"] == "completed", "a saga with both fields failed")
end = c.saga("gift/one", {"buyer": "one"}, wait=10)
verdict(end["status"] == "completed", f"the saga is {end['status']}: {end.get('result') or c.listing('stalled')}")
