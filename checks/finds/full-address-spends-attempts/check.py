"""A thousand calls, of at most three attempts each, go to two addresses. Both answer every request with 200, after
three seconds. It fails if a call gives up. With CONTROL=1 all go to one address."""
import time
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict

CALLS = 1000
arrived = set()


def merchant(path, key, body):
    arrived.add(body["number"])
    time.sleep(3)
    return 200, {}


serve(merchant)
serve(merchant, port=BASE + 1)
c = Cluster("Notices", javac("Notices.java"), nodes=1)
urls = [f"http://127.0.0.1:{BASE + (i % 10 == 0 and not CONTROL)}/" for i in range(CALLS)]
need(c.call("campaign/may/launch", {"urls": urls})[0] == 200, "the campaign did not begin")
need(until(lambda: sum(c.state("campaign/may").values()) >= CALLS, 120), "the calls did not end")
given_up = c.state("campaign/may")["givenUp"]
print({row["reason"] for row in c.listing("stalled")})
verdict(
    not given_up, f"{given_up} of {CALLS} calls gave up, and {CALLS - len(arrived)} never reached a healthy address"
)
