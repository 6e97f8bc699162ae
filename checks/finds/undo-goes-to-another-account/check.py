"""A booking holds a room in one account of a provider, and waits for payment. A deploy moves the service to another account, and changes
its `withAccount` name as the manual says. The booking is then cancelled. Its undo takes a 404 for a hold that has already gone. It fails
if the saga ends `compensated` while the room is held, and nothing is listed. CONTROL=1 restarts with the same account."""
import collections
import os
from harness import BASE, CONTROL, Cluster, build, need, serve, until, verdict

holds = collections.defaultdict(set)


def hotel(path, key, body):
    account = holds[body["apiKey"]]
    if path == "/hold":
        account.add(key)
        return 200, {"id": key}
    known = body["id"] in account
    account.discard(body["id"])
    return (200 if known else 404), {}


serve(hotel)
os.environ["HOTEL"] = f"http://127.0.0.1:{BASE}"
c = Cluster("Rooms", build("Rooms.java", 1), nodes=1)
c.saga("book/b1", "ada")
need(until(lambda: c.saga("book/b1").get("step") == "paid", 30), "the room was not held")
c.stop_all()
c.start_all(build("Rooms.java", 1 if CONTROL else 2))
need(c.ask("POST", "/v1/sagas/book/b1/cancel")[0] == 200, "the cancel was refused")
until(lambda: c.saga("book/b1")["status"] == "compensated" or c.listing("stalled"), 30, 0.5)
status, listed, held = c.saga("book/b1")["status"], c.listing("stalled"), {k: len(v) for k, v in holds.items()}
said = f"the saga is {status}, the accounts hold {held}, and {len(listed)} entries are listed"
verdict(status != "compensated" or listed or not any(held.values()), said)
