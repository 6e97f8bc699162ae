"""A saga's step sends two requests at once. The service books the room and answers 303 See Other, which the reader
accepts. It refuses the flight. The check fails if the saga ends compensated and unlisted with the room still booked.
CONTROL=1 answers 201 in place of 303."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict

asked, rooms = set(), set()


def answer(path, key, body):
    asked.add(path)
    if path == "/flights":
        return 402, {}
    (rooms.add if path == "/rooms" else rooms.discard)(body["trip"])
    return 201 if CONTROL else 303, {}, {"Location": path + "/1"}


serve(answer)
c = Cluster("Trips", javac("Trips.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"])
c.saga("trip/rome", "ann")
until(lambda: c.saga("trip/rome")["status"] == "compensated", 10)
need({"/rooms", "/flights"} <= asked, f"the service got only {asked}")
status, listed = c.saga("trip/rome")["status"], len(c.listing("stalled"))
verdict(
    status != "compensated" or listed or not rooms,
    f"the trip is {status}, with {len(rooms)} rooms booked and {listed} entries listed",
)
