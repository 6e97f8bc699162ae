"""A wallet's money is stored in cents, through storeAs, and shown in euros. It has 19.99 when one of its handlers hangs, so that it is
quarantined. A read, the Java client, a scan and the feed must each give 19.99, or an error. CONTROL=1 calls no handler that hangs."""
import json

from harness import BASE, CONTROL, JDK, LIB, Cluster, javac, need, out, until, verdict

classes = javac("Prices.java")
cluster = Cluster("Prices", classes)
cursors = cluster.ask("GET", "/v1/changes/wallet")[1]["next"]
need(cluster.call("wallet/ann/deposit", {"cents": 1999})[0] == 200, "no deposit")
if not CONTROL:
    cluster.call("wallet/ann/hang", {})
    need(until(lambda: cluster.listing("stalled"), 20), "the wallet was not quarantined")


def get(path):
    return cluster.ask("GET", "/v1/" + path, seconds=5)[1]


def balance(rows):
    return next((row["state"]["balance"] for row in rows if "state" in row), None)


reader = ["-cp", f"{classes}:{LIB}/*", "Prices$Reader", f"http://127.0.0.1:{BASE + 10}", cluster.file["token"]]
seen = {
    "read": balance([get("objects/wallet/ann")]),
    "Java client": json.loads(out(JDK + "/bin/java", *reader)),
    "scan": balance(get("objects/wallet?state=true").get("objects", [])),
    "feed": balance(row for cursor in cursors for row in get("changes/wallet?cursor=" + cursor).get("entries", [])),
}
verdict(set(seen.values()) <= ({19.99} if CONTROL else {19.99, None}), f"the balance of 19.99 was shown as {seen}")
